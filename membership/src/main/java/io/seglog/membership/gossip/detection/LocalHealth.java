package io.seglog.membership.gossip.detection;

import io.seglog.runtime.Clock;
import io.seglog.runtime.limits.DecayingCounter;
import java.time.Duration;

/**
 * Lifeguard's local health multiplier: evidence that this broker is slow extends its timeouts. So
 * do many refuted suspicions of other members. They indicate congestion, which further suspicions
 * would add to.
 */
public final class LocalHealth {
  private static final int MAX_MULTIPLIER = 8;

  private static final Duration REFUTATION_HALF_LIFE = Duration.ofSeconds(5);

  /** One member that flaps once per second stays below this count. */
  private static final int REFUTATIONS_PER_STEP = 10;

  private final DecayingCounter refutations;
  private final CongestionMeter congestion;
  private int multiplier = 1;

  public LocalHealth(Clock clock, CongestionMeter congestion) {
    this.congestion = congestion;
    refutations = new DecayingCounter(clock, REFUTATION_HALF_LIFE);
  }

  void recordRefutedSuspicion(int brokerId, int memberCount) {
    congestion.recordRefutation(brokerId, memberCount);
    refutations.addEvent();
  }

  void recordLateAnswer(int brokerId) {
    congestion.recordLateAnswer(brokerId);
  }

  public void recordDelay() {
    multiplier = Math.min(MAX_MULTIPLIER, multiplier + 1);
  }

  void recordResponseWithinTimeout() {
    multiplier = Math.max(1, multiplier - 1);
  }

  public int getMultiplier() {
    return Math.clamp(
        1 + Math.max(congestion.getLevel(), (long) refutations.getCount() / REFUTATIONS_PER_STEP),
        multiplier,
        MAX_MULTIPLIER);
  }
}
