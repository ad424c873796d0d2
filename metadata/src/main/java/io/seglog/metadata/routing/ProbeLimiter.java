package io.seglog.metadata.routing;

import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.RateLimiter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Limits the unanswered leader probes of one broker, over all shards. When the network or the hosts
 * are congested, every shard looks silent at once, and probes at a fixed rate per shard would
 * sustain that congestion. With this limit, the probe rate falls as the round trip time grows.
 */
final class ProbeLimiter {
  private static final int MAX_PENDING_COUNT = 24;

  /** Keeps the silent voters of one shard from taking the capacity of the other shards. */
  private static final int MAX_PENDING_COUNT_PER_VOTER = 2;

  // On the minority side of a partition, voters answer at once and no shard ever has a leader.
  private static final int SUSTAINED_PROBES_PER_SECOND = 40;
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final List<Integer> pendingVoterIds = new ArrayList<>();
  private final RateLimiter rateLimiter;

  ProbeLimiter(Clock clock) {
    rateLimiter = new RateLimiter(clock, SUSTAINED_PROBES_PER_SECOND, BURST_NANOS);
  }

  /** Returns whether a probe of {@code voterId} may start. If so, {@link #endProbe} must follow. */
  boolean tryStartProbe(int voterId) {
    return pendingVoterIds.size() < MAX_PENDING_COUNT
        && Collections.frequency(pendingVoterIds, voterId) < MAX_PENDING_COUNT_PER_VOTER
        && rateLimiter.tryTakeToken() == 0
        && pendingVoterIds.add(voterId);
  }

  void endProbe(int voterId) {
    pendingVoterIds.remove(Integer.valueOf(voterId));
  }
}
