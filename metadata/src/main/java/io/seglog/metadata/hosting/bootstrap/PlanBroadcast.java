package io.seglog.metadata.hosting.bootstrap;

import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.raft.PlanRequest;
import io.seglog.protocol.message.raft.PlanResponse;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends one request to each of many brokers, over a bounded number of temporary connections. */
final class PlanBroadcast {
  private static final int MAX_CONCURRENT_CALLS = 64;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RpcNode rpcNode;
  private final PlanRequest request;
  private final Iterator<Member> remainingBrokers;
  private final Consumer<Result<List<PlanResponse>>> callback;
  private final List<PlanResponse> responses = new ArrayList<>();
  private @Nullable Failure failure;
  private int pendingCallCount;

  private PlanBroadcast(
      RpcNode rpcNode,
      List<Member> brokers,
      PlanRequest request,
      Consumer<Result<List<PlanResponse>>> callback) {
    this.rpcNode = rpcNode;
    this.request = request;
    this.callback = callback;
    remainingBrokers = brokers.iterator();
  }

  /** Reports the distinct responses of all {@code brokers}, or the failure of one. */
  static void sendRequest(
      RpcNode rpcNode,
      List<Member> brokers,
      PlanRequest request,
      Consumer<Result<List<PlanResponse>>> callback) {
    new PlanBroadcast(rpcNode, brokers, request, callback).startCalls();
  }

  private void startCalls() {
    // Each broker that gets COMMIT can start its replicas, even if another broker has failed.
    boolean continues = failure == null || request.getPhase() == PlanRequest.Phase.COMMIT;
    while (continues && pendingCallCount < MAX_CONCURRENT_CALLS && remainingBrokers.hasNext()) {
      callBroker(remainingBrokers.next());
    }
    if (pendingCallCount == 0) {
      callback.accept(failure == null ? Result.ofValue(responses) : Result.ofFailure(failure));
    }
  }

  private void callBroker(Member broker) {
    pendingCallCount++;
    rpcNode.callOnNewChannel(
        Endpoint.ofControlLoop(broker.info()),
        PlanAcceptor.METHOD,
        request.toBuilder().setReceiverStorageId(broker.identity().getStorageId()).build(),
        CALL_TIMEOUT_NANOS,
        result -> {
          pendingCallCount--;
          recordResult(broker, result);
          startCalls();
        });
  }

  private void recordResult(Member broker, Result<PlanResponse> result) {
    if (result.isFailure()) {
      // After PREPARE, the plan may have been chosen although this attempt fails.
      boolean isPrepare = request.getPhase() == PlanRequest.Phase.PREPARE;
      failure =
          Failures.create(
              isPrepare ? ErrorCode.SHARD_UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
              "initialization failed in phase=%s on broker %d (%s); repeat the request"
                  .formatted(
                      request.getPhase(),
                      broker.getBrokerId(),
                      Failures.formatFailure(result.getFailure())));
    } else if (!responses.contains(result.getValue())) {
      responses.add(result.getValue());
    }
  }
}
