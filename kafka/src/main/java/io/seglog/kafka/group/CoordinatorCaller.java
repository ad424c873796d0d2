package io.seglog.kafka.group;

import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.gateway.GatewayMethods;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ForwardedGroupRequest;
import io.seglog.protocol.message.ForwardedGroupResponse;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Delivers a gateway's request to a coordinator, once. Confined to the control loop. */
record CoordinatorCaller(BrokerServices broker) {
  /** Covers a lookup, an epoch advance and a commit that each take almost their whole timeout. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The members choose how long a rebalance may take. */
  private static final long REBALANCE_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(1);

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_POOLED_REQUEST_BYTES = 256 << 10;

  /**
   * A large request, or one that {@code awaitsMembers}, gets its own channel, because the pooled
   * one also carries the requests to shards. It ends early if the coordinator dies or {@code
   * isAbandoned}.
   */
  void callCoordinator(
      Member coordinator,
      ForwardedGroupRequest.Builder request,
      boolean awaitsMembers,
      BooleanSupplier isAbandoned,
      Consumer<Result<ForwardedGroupResponse>> callback) {
    Endpoint endpoint = Endpoint.ofControlLoop(coordinator.info());
    if (broker.groups().getLocator().isLocal(coordinator)) {
      // The client's own call has reserved the memory.
      new ForwardedRequestHandler(broker.groups(), broker.requestMemory())
          .handleRequest(request.clearHeapBytes().build(), callback);
    } else if (!awaitsMembers && request.getBody().size() <= MAX_POOLED_REQUEST_BYTES) {
      broker
          .controlRpc()
          .call(
              endpoint,
              GatewayMethods.FORWARD_GROUP_REQUEST,
              request.build(),
              TIMEOUT_NANOS,
              callback);
    } else {
      RpcChannel channel = broker.controlRpc().openChannel(endpoint);
      Cancellable timer =
          broker
              .controlLoop()
              .scheduleRepeating(
                  CHECK_INTERVAL_NANOS,
                  () -> {
                    if (isAbandoned.getAsBoolean() || hasEnded(coordinator)) {
                      channel.close();
                    }
                  });
      channel.call(
          GatewayMethods.FORWARD_GROUP_REQUEST,
          request.build(),
          awaitsMembers ? REBALANCE_TIMEOUT_NANOS : TIMEOUT_NANOS,
          result -> {
            timer.cancel();
            channel.close();
            callback.accept(result);
          });
    }
  }

  private boolean hasEnded(Member coordinator) {
    Member current =
        broker.groups().getLocator().membership().findMember(coordinator.getBrokerId());
    return current == null
        || current.isDead()
        || !current.identity().equals(coordinator.identity());
  }
}
