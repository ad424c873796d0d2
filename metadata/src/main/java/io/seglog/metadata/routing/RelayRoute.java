package io.seglog.metadata.routing;

import static io.seglog.metadata.routing.RelaySelector.NO_BROKER_ID;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The relay of one shard. If it fails, or reports that the shard is silent, the whole group turns
 * to the same second relay, so a shard that is only slow gets few further senders. This broker
 * calls the shard itself if both relays have failed, and while it serves as a relay.
 */
final class RelayRoute {
  /** A live relay answers earlier, because each of its operations has a timeout. */
  private static final long REQUEST_TIMEOUT_NANOS = 2 * ClientMethods.MAX_BACKLOG_WAIT_NANOS;

  private final RpcNode rpc;
  private final Membership membership;
  private final Clock clock;
  private final RelaySelector selector;
  private final RelayMonitor monitor;
  private final int shardId;
  private final Runnable changeListener;
  private final LongAdder failureCount;
  private @Nullable Member relay;
  private long waitStartNanos;
  private long servingEndNanos;
  private boolean isShardSilent;

  // The last relay that found the shard silent, and until when it is avoided.
  private int avoidedId = NO_BROKER_ID;
  private long avoidanceEndNanos;

  /** {@code changeListener} runs when the requests in flight on the relay must be sent again. */
  RelayRoute(RouterContext context, int shardId, Runnable changeListener) {
    rpc = context.rpc();
    membership = context.membership();
    selector = context.relaySelector();
    monitor = context.relayMonitor();
    this.shardId = shardId;
    this.changeListener = changeListener;
    clock = rpc.getEnvironment().clock();
    servingEndNanos = clock.getNanoTime();
    avoidanceEndNanos = servingEndNanos;
    failureCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter(
                "router_relay_failures",
                "Relays that were bypassed because they failed or found their shard silent.");
  }

  /** Chooses the relay, or none, for the next requests. No request may be in flight. */
  void selectRelay() {
    waitStartNanos = clock.getNanoTime();
    relay = null;
    if (waitStartNanos - servingEndNanos >= 0) {
      relay = selector.selectRelay(shardId, NO_BROKER_ID);
      if (relay != null && (monitor.hasFailed(relay.getBrokerId()) || isAvoided(relay))) {
        relay = selector.selectRelay(shardId, relay.getBrokerId());
      }
      if (relay != null && monitor.hasFailed(relay.getBrokerId())) {
        relay = null;
      }
    }
  }

  /** Makes this broker call the shard itself, so that relays form no chain. */
  void serveAsRelay() {
    servingEndNanos = clock.getNanoTime() + RelayMonitor.MEMORY_NANOS;
    abandonRelay();
  }

  /** Has the requests in flight on the relay, if there is one, sent again. */
  void abandonRelay() {
    if (relay != null) {
      relay = null;
      changeListener.run();
    }
  }

  boolean hasRelay() {
    return relay != null;
  }

  /** Returns whether a request without a response is probably waiting in the relay's backlog. */
  boolean isWaitingForBacklog() {
    return relay != null && !isShardSilent;
  }

  /** Sends a request to the relay, which must be present. */
  void callRelay(List<Operation> operations, Consumer<Result<ShardResponse>> callback) {
    Member target = Objects.requireNonNull(relay);
    rpc.call(
        Endpoint.ofControlLoop(target.info()),
        Operations.RELAY_SHARD_REQUEST,
        ShardRequest.newBuilder().setShardId(shardId).addAllOperations(operations).build(),
        REQUEST_TIMEOUT_NANOS,
        response -> {
          callback.accept(response);
          recordResponse(target, response);
        });
  }

  /** Called at each tick while a request waits for the relay. */
  void runTick() {
    Member target = Objects.requireNonNull(relay);
    Member member = membership.findMember(target.getBrokerId());
    monitor.checkRelay(target, waitStartNanos);
    if (member == null || !member.acceptsLoad()) {
      abandonRelay();
    } else if (monitor.hasFailed(target.getBrokerId())) {
      bypassRelay();
    }
  }

  private void recordResponse(Member target, Result<ShardResponse> response) {
    monitor.recordResult(target.getBrokerId(), response.isSuccess());
    if (relay == null || relay.getBrokerId() != target.getBrokerId()) {
      return;
    }
    waitStartNanos = clock.getNanoTime();
    if (response.isFailure()) {
      bypassRelay();
      return;
    }
    isShardSilent = response.getValue().getIsShardSilent();
    if (isShardSilent && waitStartNanos - avoidanceEndNanos >= 0) {
      avoidedId = target.getBrokerId();
      avoidanceEndNanos = waitStartNanos + RelayMonitor.MEMORY_NANOS;
      bypassRelay();
    }
  }

  private boolean isAvoided(Member member) {
    return member.getBrokerId() == avoidedId && clock.getNanoTime() - avoidanceEndNanos < 0;
  }

  private void bypassRelay() {
    failureCount.increment();
    abandonRelay();
  }
}
