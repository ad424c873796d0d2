package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.PingRequest;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a change whose caller no longer waits for it, on one channel. One ping confirms all calls
 * that need it in the same iteration of the loop, and the peer answers with their timeouts.
 *
 * <p>The answer of a client before release 0.4 shows only that its connection is open. Such a
 * client closes a silent connection, but not if the call's timeout is shorter than its silence
 * limit. Its request is therefore also refused if it waited before it was read. Each refusal is
 * retryable, so a caller that still waits does not see it.
 */
public final class SenderCheck {
  /**
   * What a confirmation shows, on the local monotonic clock.
   *
   * @param awaitedNanos the call had not returned at this time
   * @param leaseEndNanos the call counts as waiting before this time. Without that lease, frequent
   *     changes would always overtake those of a distant client.
   * @param maxLeaseEndNanos the call returns before this time only if its client closes or crashes
   * @param deadlineNanos the call does not time out before this time
   */
  public record Confirmation(
      long awaitedNanos, long leaseEndNanos, long maxLeaseEndNanos, long deadlineNanos) {}

  private record Check(RpcCall<?, ?> call, Consumer<Result<Confirmation>> callback) {}

  /** Below the silence after which a client abandons a call without closing its connection. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Below the 10 s after which a client abandons an attempt. */
  private static final long MAX_CALL_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Unless it reports a shorter timeout, a client waits this long after its last evidence. */
  private static final long MIN_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After a failed attempt, a client gives up if its backoff would outlast the timeout. */
  private static final long MAX_EARLY_RETURN_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** A client pings after 200 ms of silence, so a ping this close behind a request shows a wait. */
  private static final long BACKLOG_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** How long it may take to read the requests that backpressure has held. */
  private static final long BACKLOG_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Failure UNCONFIRMED =
      Failures.create(
          ErrorCode.UNREACHABLE,
          "the request was not executed, because its sender did not confirm it in time");

  private final RpcChannel channel;
  private final CoalescedTask pingTask;
  private final List<Check> unsentChecks = new ArrayList<>();
  private long backlogEndNanos;

  /** The latest requests, which have arrived within {@link #BACKLOG_GAP_NANOS} of the first. */
  private @Nullable Arrival arrival;

  /** Shared by the requests that arrived together. */
  static final class Arrival {
    private final long startNanos;
    private final boolean isFirst;
    private boolean hasWaited;

    private Arrival(long startNanos, boolean isFirst, boolean hasWaited) {
      this.startNanos = startNanos;
      this.isFirst = isFirst;
      this.hasWaited = hasWaited;
    }
  }

  SenderCheck(RpcChannel channel) {
    this.channel = channel;
    pingTask = new CoalescedTask(channel.getEventLoop(), this::sendPing);
    backlogEndNanos = getNanoTime();
  }

  /** Returns whether a client's request reaches its handler only once it is confirmed. */
  static boolean isConfirmedOnArrival(MessageType type, MessageLite request) {
    return switch (type) {
      case PING,
          READ_CLUSTER_TIME,
          DESCRIBE_CLUSTER,
          DESCRIBE_SHARD_REPLICAS,
          GET_CLUSTER_HEALTH,
          GET_BROKER_STATUS,
          GET_USAGE,
          READ_SHARD_BACKUP,
          LIST_CLUSTER_SETTINGS,
          READ_SEGMENT,
          FIND_OFFSET,
          FETCH_GROUP_OFFSETS,
          DESCRIBE_GROUP,
          LIST_GROUPS ->
          false;
      // Their handlers fix the effect first, and then call RpcCall.confirmSender.
      case METADATA, CHANGE_CLUSTER_SETTINGS, MANAGE_BROKER, SEAL_UNCLEANLY -> false;
      // The epoch and the sequence number of a member order its requests.
      case GROUP_HEARTBEAT -> false;
      case COMMIT_GROUP_OFFSETS ->
          !(request instanceof GroupCommitRequest commit
              && (commit.hasMember() || commit.getTopicsCount() == 0));
      default -> true;
    };
  }

  /** Call this for each request, in the order of arrival. */
  Arrival recordRequest(MessageType type) {
    long nowNanos = getNanoTime();
    boolean isPing = type == MessageType.PING;
    if (arrival == null || arrival.hasWaited || nowNanos - arrival.startNanos > BACKLOG_GAP_NANOS) {
      var next = new Arrival(nowNanos, arrival == null, nowNanos - backlogEndNanos < 0);
      if (isPing) {
        return next;
      }
      arrival = next;
    }
    arrival.hasWaited |= isPing;
    return arrival;
  }

  /** Call this repeatedly while the channel does not read. */
  void recordBackpressure() {
    backlogEndNanos = getNanoTime() + BACKLOG_DRAIN_NANOS;
  }

  void confirmCall(RpcCall<?, ?> call, Consumer<Result<Confirmation>> callback) {
    unsentChecks.add(new Check(call, callback));
    pingTask.requestRun();
  }

  private void sendPing() {
    List<Check> checks = List.copyOf(unsentChecks);
    unsentChecks.clear();
    var request = PingRequest.newBuilder();
    checks.forEach(check -> request.addCallIds(check.call().getCallId()));
    long sendNanos = getNanoTime();
    channel.call(
        ClientMethods.CONFIRM_CALLS,
        request.build(),
        TIMEOUT_NANOS,
        result -> {
          for (int index = 0; index < checks.size(); index++) {
            Check check = checks.get(index);
            check
                .callback()
                .accept(readAnswer(result, index, check.call().getArrival(), sendNanos));
          }
        });
  }

  private Result<Confirmation> readAnswer(
      Result<PingResponse> answer, int index, Arrival callArrival, long sendNanos) {
    long nowNanos = getNanoTime();
    // After a pause of this process, the answer may be read before its timeout runs.
    if (nowNanos - sendNanos >= TIMEOUT_NANOS
        || (answer.isFailure() && !answer.hasErrorCode(ErrorCode.UNSUPPORTED))) {
      return Result.ofFailure(UNCONFIRMED);
    }
    if (answer.isSuccess() && index < answer.getValue().getRemainingNanosCount()) {
      long remainingNanos =
          Math.min(answer.getValue().getRemainingNanos(index), MAX_CALL_AGE_NANOS);
      long leaseNanos = Math.min(remainingNanos, nowNanos - sendNanos + MIN_CALL_NANOS);
      long maxLeaseNanos = Math.max(leaseNanos, remainingNanos - MAX_EARLY_RETURN_NANOS);
      return remainingNanos > nowNanos - sendNanos
          ? Result.ofValue(
              new Confirmation(
                  sendNanos,
                  sendNanos + leaseNanos,
                  sendNanos + maxLeaseNanos,
                  sendNanos + remainingNanos))
          : Result.ofFailure(UNCONFIRMED);
    }
    // On a slow network, the first request and a ping both wait for the connection's handshakes.
    boolean followsHandshake = callArrival.isFirst && nowNanos - sendNanos > BACKLOG_GAP_NANOS;
    if ((callArrival.hasWaited && !followsHandshake)
        || nowNanos - callArrival.startNanos >= MAX_CALL_AGE_NANOS) {
      return Result.ofFailure(UNCONFIRMED);
    }
    long startNanos = callArrival.startNanos;
    long leaseEndNanos = startNanos + MIN_CALL_NANOS;
    return Result.ofValue(
        new Confirmation(
            startNanos, leaseEndNanos, leaseEndNanos, startNanos + MAX_CALL_AGE_NANOS));
  }

  private long getNanoTime() {
    return channel.getEnvironment().clock().getNanoTime();
  }
}
