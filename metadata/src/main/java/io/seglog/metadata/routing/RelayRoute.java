package io.seglog.metadata.routing;

import io.seglog.membership.Member;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The relay of one shard. A relay is silent while its shard elects a leader, so pings decide
 * whether it has failed. After any failure, this broker calls the shard itself for a while.
 */
final class RelayRoute {
  static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int PING_INTERVAL_TICKS = 10;
  private static final long PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long BYPASS_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RpcNode rpc;
  private final Clock clock;
  private final RelaySelector selector;
  private final ProbeLimiter probeLimiter;
  private final int shardId;
  private final Runnable changeListener;
  private final LongAdder failureCount;
  private @Nullable Member relay;
  private long bypassEndNanos;
  private int silentTickCount;

  /** {@code changeListener} runs when the requests in flight on the relay must be sent again. */
  RelayRoute(
      RpcNode rpc,
      RelaySelector selector,
      ProbeLimiter probeLimiter,
      int shardId,
      Runnable changeListener) {
    this.rpc = rpc;
    this.selector = selector;
    this.probeLimiter = probeLimiter;
    this.shardId = shardId;
    this.changeListener = changeListener;
    clock = rpc.getEnvironment().clock();
    bypassEndNanos = clock.getNanoTime();
    failureCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter(
                "router_relay_failures", "Relays that were bypassed after a refusal or a timeout.");
  }

  /** Chooses the relay, or none, for the next requests. No request may be in flight. */
  void selectRelay() {
    relay = clock.getNanoTime() - bypassEndNanos < 0 ? null : selector.selectRelay(shardId);
    silentTickCount = 0;
  }

  boolean hasRelay() {
    return relay != null;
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
          recordResponse(target, response);
          callback.accept(response);
        });
  }

  /** Called at each tick while a request waits for the relay. */
  void runTick() {
    Member target = Objects.requireNonNull(relay);
    if (!isRelay(selector.selectRelay(shardId))) {
      abandonRelay();
    } else if (++silentTickCount % PING_INTERVAL_TICKS == 0
        && probeLimiter.tryStartProbe(target.getBrokerId())) {
      rpc.call(
          Endpoint.ofControlLoop(target.info()),
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          PING_TIMEOUT_NANOS,
          response -> {
            probeLimiter.endProbe(target.getBrokerId());
            recordResponse(target, response);
          });
    }
  }

  private void recordResponse(Member target, Result<?> response) {
    if (!isRelay(target)) {
      return;
    }
    silentTickCount = 0;
    if (response.isFailure()) {
      failureCount.increment();
      bypassEndNanos = clock.getNanoTime() + BYPASS_NANOS;
      abandonRelay();
    }
  }

  private boolean isRelay(@Nullable Member member) {
    return relay != null && member != null && relay.getBrokerId() == member.getBrokerId();
  }

  private void abandonRelay() {
    relay = null;
    changeListener.run();
  }
}
