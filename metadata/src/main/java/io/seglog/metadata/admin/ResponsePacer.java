package io.seglog.metadata.admin;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the time and memory that large responses to reads take on the control loop, which also
 * runs Raft. A response is encoded only once its connection is writable, and connections take
 * turns. Waiting lookups of one topic share their result, so they need little memory.
 */
final class ResponsePacer {
  private static final int MIN_PACED_BYTES = 2 << 10;
  private static final int MAX_BYTES_PER_INTERVAL = 256 << 10;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Failure EXPIRED =
      Failures.createOverloaded(
          "too many large metadata responses are waiting", Operations.OVERLOAD_RETRY_DELAY_MILLIS);

  private record Response(
      RpcCall<Operation, OperationResult> call,
      int sizeBytes,
      Supplier<OperationResult> builder,
      long deadlineNanos) {}

  private final Environment environment;

  /** In the order of their next turns. No queue is empty. */
  private final SequencedMap<RpcChannel, Queue<Response>> queuesByChannel = new LinkedHashMap<>();

  private long intervalBytes;
  private boolean intervalRunning;

  ResponsePacer(Environment environment) {
    this.environment = environment;
  }

  /** Answers {@code call} with the result of {@code builder}, or refuses it after a timeout. */
  void sendResponse(
      RpcCall<Operation, OperationResult> call, int sizeBytes, Supplier<OperationResult> builder) {
    if (sizeBytes < MIN_PACED_BYTES) {
      call.sendResponse(builder.get());
      return;
    }
    var response =
        new Response(call, sizeBytes, builder, environment.clock().getNanoTime() + TIMEOUT_NANOS);
    if (queuesByChannel.containsKey(call.getChannel()) || !trySendResponse(response)) {
      queuesByChannel.computeIfAbsent(call.getChannel(), _ -> new ArrayDeque<>()).add(response);
    }
    startInterval();
  }

  private boolean trySendResponse(Response response) {
    if (intervalBytes >= MAX_BYTES_PER_INTERVAL || !response.call().getChannel().isWritable()) {
      return false;
    }
    intervalBytes += response.sizeBytes();
    response.call().sendResponse(response.builder().get());
    return true;
  }

  private void startInterval() {
    if (!intervalRunning) {
      intervalRunning = true;
      environment.eventLoop().schedule(INTERVAL_NANOS, this::sendWaitingResponses);
    }
  }

  private void sendWaitingResponses() {
    intervalRunning = false;
    intervalBytes = 0;
    int blockedCount = 0;
    while (intervalBytes < MAX_BYTES_PER_INTERVAL && blockedCount < queuesByChannel.size()) {
      Map.Entry<RpcChannel, Queue<Response>> entry = queuesByChannel.pollFirstEntry();
      Queue<Response> queue = entry.getValue();
      while (!queue.isEmpty() && isExpired(queue.element())) {
        queue.remove().call().sendFailure(EXPIRED);
      }
      if (!queue.isEmpty() && trySendResponse(queue.element())) {
        queue.remove();
        blockedCount = 0;
      } else {
        blockedCount++;
      }
      if (!queue.isEmpty()) {
        queuesByChannel.put(entry.getKey(), queue);
      }
    }
    if (intervalBytes > 0 || !queuesByChannel.isEmpty()) {
      startInterval();
    }
  }

  private boolean isExpired(Response response) {
    return !response.call().getChannel().isOpen()
        || environment.clock().getNanoTime() - response.deadlineNanos() >= 0;
  }
}
