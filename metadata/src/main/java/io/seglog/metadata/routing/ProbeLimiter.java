package io.seglog.metadata.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Limits the unanswered leader probes of one broker, over all shards. When the network or the hosts
 * are congested, every shard looks silent at once, and probes at a fixed rate per shard would
 * sustain that congestion. With this limit, the probe rate falls as the round trip time grows.
 */
final class ProbeLimiter {
  private static final int MAX_PENDING_COUNT = 24;

  /** Keeps the silent voters of one shard from taking the capacity of the other shards. */
  private static final int MAX_PENDING_COUNT_PER_VOTER = 2;

  private final List<Integer> pendingVoterIds = new ArrayList<>();

  /** Returns whether a probe of {@code voterId} may start. If so, {@link #endProbe} must follow. */
  boolean tryStartProbe(int voterId) {
    return pendingVoterIds.size() < MAX_PENDING_COUNT
        && Collections.frequency(pendingVoterIds, voterId) < MAX_PENDING_COUNT_PER_VOTER
        && pendingVoterIds.add(voterId);
  }

  void endProbe(int voterId) {
    pendingVoterIds.remove(Integer.valueOf(voterId));
  }
}
