package io.seglog.membership.gossip.detection;

import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.DecayingCounter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Rates how often live brokers are suspected, as they are when hosts lack CPU time. Only a lasting
 * pattern counts: neither one slow member nor the burst of refutations after a partition does.
 */
public final class CongestionMeter {
  private static final int MAX_LEVEL = 3;
  private static final Duration HALF_LIFE = Duration.ofSeconds(15);
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double MAX_WEIGHT_PER_WINDOW = 0.45;

  /** In a large cluster, a level needs refutations by 2% of the members. */
  private static final double MEMBERS_PER_LEVEL_REFUTATION = 50;

  private final Clock clock;
  private final DecayingCounter weight;
  private final Map<Integer, Long> countedNanosById = new HashMap<>();
  private long windowStartNanos;
  private double windowWeight;
  private volatile int level;

  public CongestionMeter(Clock clock) {
    this.clock = clock;
    weight = new DecayingCounter(clock, HALF_LIFE);
    windowStartNanos = clock.getNanoTime();
  }

  /** Every member hears of each refutation, so their number grows with the cluster. */
  void recordRefutation(int brokerId, int memberCount) {
    recordEvidence(brokerId, MEMBERS_PER_LEVEL_REFUTATION / memberCount);
  }

  /** Records a probe that only an extended timeout kept from becoming a false suspicion. */
  void recordLateAnswer(int brokerId) {
    recordEvidence(brokerId, MAX_WEIGHT_PER_WINDOW);
  }

  private void recordEvidence(int brokerId, double maxWeight) {
    long nowNanos = clock.getNanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowWeight = 0;
      countedNanosById
          .values()
          .removeIf(countedNanos -> nowNanos - countedNanos > HALF_LIFE.toNanos());
    }
    if (countedNanosById.putIfAbsent(brokerId, nowNanos) == null) {
      double addedWeight = Math.min(MAX_WEIGHT_PER_WINDOW - windowWeight, maxWeight);
      windowWeight += addedWeight;
      weight.addWeight(addedWeight);
    }
  }

  public void handleTick() {
    level = (int) Math.min(MAX_LEVEL, weight.getCount());
  }

  /** Thread-safe. */
  public int getLevel() {
    return level;
  }
}
