package io.seglog.metadata.hosting;

import io.seglog.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The founding terms below which this broker's replicas receive no message. Only in memory. */
final class GenerationFences {
  /**
   * Covers the installation that follows a recovery's fence. If that fails, the shard is as before.
   */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Fence(long term, long expiryNanos) {}

  private final Clock clock;
  private final Map<Integer, Fence> fencesByShard = new HashMap<>();

  GenerationFences(Clock clock) {
    this.clock = clock;
  }

  /** Returns 0 if the shard has no fence. */
  long getFenceTerm(int shardId) {
    Fence fence = fencesByShard.get(shardId);
    return fence == null || clock.getNanoTime() - fence.expiryNanos() >= 0 ? 0 : fence.term();
  }

  /** Sets or renews a fence, unless there is a higher one. */
  void raiseFence(int shardId, long term) {
    if (term >= getFenceTerm(shardId)) {
      fencesByShard.put(shardId, new Fence(term, clock.getNanoTime() + LIFETIME_NANOS));
    }
  }
}
