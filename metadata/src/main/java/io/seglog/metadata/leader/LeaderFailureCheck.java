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

/**
 * Decides when a leader of idle ranges counts as failed. A move is always safe, but it sends every
 * client of the range to a lookup, so a suspicion alone must first have lasted.
 */
final class LeaderFailureCheck {
  /** A broker that is only slow mostly refutes a suspicion within this time. */
  private static final long REFUTATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** The wait per level of congestion, if a client cannot reach the broker either. */
  private static final long REPORTED_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final ShardContext context;

  // By broker id, the start of the last suspicion that was probed, and whose probe was refused.
  private final Map<Integer, Long> probedSinceNanos = new HashMap<>();
  private final Map<Integer, Long> refusedSinceNanos = new HashMap<>();

  LeaderFailureCheck(ShardContext context) {
    this.context = context;
  }

  boolean hasFailed(Member leader, boolean reportedByClient) {
    int level = context.membership().getCongestionLevel();
    if (reportedByClient && level == 0) {
      return true;
    }
    if (leader.liveness() == Liveness.ALIVE) {
      return false;
    }
    long suspectNanos =
        context.rpc().getEnvironment().clock().getNanoTime() - leader.livenessSinceNanos();
    return suspectNanos
            >= (reportedByClient ? level * REPORTED_NANOS : (1 + level) * REFUTATION_NANOS)
        || hasRefusedConnection(leader);
  }

  /** Probes once per suspicion. The answer serves the next lookup. */
  private boolean hasRefusedConnection(Member leader) {
    Long sinceNanos = leader.livenessSinceNanos();
    if (!sinceNanos.equals(probedSinceNanos.put(leader.getBrokerId(), sinceNanos))) {
      context.callReplica(
          Endpoint.ofControlLoop(leader.info()),
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          result -> {
            if (result.hasErrorCode(ErrorCode.CONNECTION_REFUSED)) {
              refusedSinceNanos.put(leader.getBrokerId(), sinceNanos);
            }
          });
    }
    return sinceNanos.equals(refusedSinceNanos.get(leader.getBrokerId()));
  }
}
