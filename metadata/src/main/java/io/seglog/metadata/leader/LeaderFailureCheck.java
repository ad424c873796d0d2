package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.rpc.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader of idle ranges counts as failed. A move is always safe, but it sends every
 * client of the range to a lookup, so a suspicion alone must first have lasted, and a broker that
 * answers the shard leader keeps its ranges.
 */
final class LeaderFailureCheck {
  /** A broker that is only slow mostly refutes a suspicion within this time. */
  private static final long REFUTATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** The wait per level of congestion, if a client cannot reach the broker either. */
  private static final long REPORTED_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** A client that keeps reporting a broker that answers for this long is cut off from it. */
  private static final long PERSISTENT_REPORT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long ROUND_TRIP_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The reports about one broker, and its answers to this shard leader's probes. */
  private static final class Observations {
    @Nullable Long probeNanos;
    @Nullable Long answerNanos;
    @Nullable Long lastReportNanos;
    long firstReportNanos;

    /** When the first of the consecutive unanswered probes was sent. */
    long silentSinceNanos;

    boolean probeAnswered;
    boolean refused;
  }

  private final ShardContext context;
  private final Map<Integer, Observations> observationsByBroker = new HashMap<>();

  // The longest recent round trip of a probe to any broker, and when it ended.
  private long slowestRoundTripNanos;
  private @Nullable Long slowestAnswerNanos;

  LeaderFailureCheck(ShardContext context) {
    this.context = context;
  }

  boolean hasFailed(Member leader, boolean reportedByClient) {
    if (!reportedByClient && leader.liveness() == Liveness.ALIVE) {
      return false;
    }
    int level = context.membership().getCongestionLevel();
    Observations observations =
        observationsByBroker.computeIfAbsent(leader.getBrokerId(), _ -> new Observations());
    if (!isWithin(observations.probeNanos, PROBE_INTERVAL_NANOS)) {
      sendProbe(leader, observations);
    }
    boolean mayBeAlive =
        isWithin(observations.answerNanos, (1 + level) * REFUTATION_NANOS)
            || (!observations.refused
                && isWithin(observations.silentSinceNanos, getSlowestRoundTripNanos()));
    if (reportedByClient && level == 0) {
      return recordReport(observations) || !mayBeAlive;
    }
    long minSuspectNanos =
        reportedByClient ? level * REPORTED_NANOS : (1 + level) * REFUTATION_NANOS;
    return leader.liveness() != Liveness.ALIVE
        && !mayBeAlive
        && (observations.refused || !isWithin(leader.livenessSinceNanos(), minSuspectNanos));
  }

  /** Returns whether the reports have become persistent. */
  private boolean recordReport(Observations observations) {
    if (!isWithin(observations.lastReportNanos, PERSISTENT_REPORT_NANOS)) {
      observations.firstReportNanos = getNanoTime();
    }
    observations.lastReportNanos = getNanoTime();
    return !isWithin(observations.firstReportNanos, PERSISTENT_REPORT_NANOS);
  }

  /** The result serves later lookups, so that no lookup waits for a failed broker. */
  private void sendProbe(Member leader, Observations observations) {
    long startNanos = getNanoTime();
    if (observations.probeAnswered || !isWithin(observations.probeNanos, ROUND_TRIP_MEMORY_NANOS)) {
      observations.silentSinceNanos = startNanos;
      observations.refused = false;
    }
    observations.probeAnswered = false;
    observations.probeNanos = startNanos;
    context.callReplica(
        Endpoint.ofControlLoop(leader.info()),
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        result -> {
          observations.refused = result.hasErrorCode(ErrorCode.CONNECTION_REFUSED);
          if (result.isSuccess()) {
            observations.probeAnswered = true;
            observations.answerNanos = getNanoTime();
            recordRoundTrip(getNanoTime() - startNanos);
          } else if (observations.refused) {
            observations.answerNanos = null;
          }
        });
  }

  private void recordRoundTrip(long roundTripNanos) {
    if (roundTripNanos >= getSlowestRoundTripNanos()) {
      slowestRoundTripNanos = roundTripNanos;
      slowestAnswerNanos = getNanoTime();
    }
  }

  private long getSlowestRoundTripNanos() {
    return isWithin(slowestAnswerNanos, ROUND_TRIP_MEMORY_NANOS) ? slowestRoundTripNanos : 0;
  }

  private boolean isWithin(@Nullable Long eventNanos, long durationNanos) {
    return eventNanos != null && getNanoTime() - eventNanos < durationNanos;
  }

  private long getNanoTime() {
    return context.rpc().getEnvironment().clock().getNanoTime();
  }
}
