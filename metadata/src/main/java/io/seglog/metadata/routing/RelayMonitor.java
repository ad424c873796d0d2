package io.seglog.metadata.routing;

import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Detects the failure of a relay, for all shards. A relay is also silent while its shard elects a
 * leader or has a backlog, so pings decide. Their interval and their timeout grow under congestion,
 * which they would otherwise sustain.
 */
final class RelayMonitor {
  private static final long MIN_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MIN_PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int TIMEOUT_PER_ROUND_TRIP = 4;

  /** The time for which a failure, a slow round trip or a long ping interval counts. */
  static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class RelayState {
    long answerNanos;
    long pingNanos;
    long pingIntervalNanos;
    long failureEndNanos;
    boolean isPinging;

    RelayState(long nowNanos) {
      answerNanos = nowNanos - MEMORY_NANOS;
      pingNanos = answerNanos;
      failureEndNanos = answerNanos;
    }
  }

  private final RpcNode rpc;
  private final Clock clock;
  private final Map<Integer, RelayState> statesByBroker = new HashMap<>();
  private long slowestRoundTripNanos;
  private long slowestAnswerNanos;

  RelayMonitor(RpcNode rpc) {
    this.rpc = rpc;
    clock = rpc.getEnvironment().clock();
    slowestAnswerNanos = clock.getNanoTime();
  }

  boolean hasFailed(int brokerId) {
    RelayState state = statesByBroker.get(brokerId);
    return state != null && clock.getNanoTime() - state.failureEndNanos < 0;
  }

  /** Records the end of a call. */
  void recordResult(int brokerId, boolean isAnswered) {
    RelayState state = getState(brokerId);
    if (isAnswered) {
      state.answerNanos = clock.getNanoTime();
    } else {
      state.failureEndNanos = clock.getNanoTime() + MEMORY_NANOS;
    }
  }

  /** Called repeatedly while a request has waited for {@code relay} since {@code startNanos}. */
  void checkRelay(Member relay, long startNanos) {
    RelayState state = getState(relay.getBrokerId());
    long nowNanos = clock.getNanoTime();
    if (state.isPinging) {
      if (Math.min(nowNanos - state.pingNanos, nowNanos - state.answerNanos)
          >= getPingTimeoutNanos()) {
        recordResult(relay.getBrokerId(), /* isAnswered= */ false);
      }
      return;
    }
    if (nowNanos - state.pingNanos >= MEMORY_NANOS) {
      state.pingIntervalNanos = MIN_PING_INTERVAL_NANOS;
    }
    if (nowNanos - startNanos >= MIN_PING_INTERVAL_NANOS
        && nowNanos - state.answerNanos >= state.pingIntervalNanos) {
      sendPing(relay, state);
    }
  }

  private void sendPing(Member relay, RelayState state) {
    state.isPinging = true;
    state.pingNanos = clock.getNanoTime();
    state.pingIntervalNanos = Math.min(MAX_PING_INTERVAL_NANOS, 2 * state.pingIntervalNanos);
    rpc.call(
        Endpoint.ofControlLoop(relay.info()),
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        MAX_PING_TIMEOUT_NANOS,
        response -> {
          state.isPinging = false;
          recordResult(relay.getBrokerId(), response.isSuccess());
          long roundTripNanos = clock.getNanoTime() - state.pingNanos;
          if (response.isSuccess() && roundTripNanos >= getSlowestRoundTripNanos()) {
            slowestRoundTripNanos = roundTripNanos;
            slowestAnswerNanos = clock.getNanoTime();
          }
        });
  }

  private long getPingTimeoutNanos() {
    return Math.max(MIN_PING_TIMEOUT_NANOS, TIMEOUT_PER_ROUND_TRIP * getSlowestRoundTripNanos());
  }

  private long getSlowestRoundTripNanos() {
    return clock.getNanoTime() - slowestAnswerNanos < MEMORY_NANOS ? slowestRoundTripNanos : 0;
  }

  private RelayState getState(int brokerId) {
    return statesByBroker.computeIfAbsent(brokerId, _ -> new RelayState(clock.getNanoTime()));
  }
}
