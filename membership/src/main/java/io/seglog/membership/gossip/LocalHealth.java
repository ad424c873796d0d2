package io.seglog.membership.gossip;

/** Lifeguard's local health multiplier: evidence that this broker is slow extends its timeouts. */
final class LocalHealth {
  private static final int MAX_MULTIPLIER = 8;

  private int multiplier = 1;

  void recordDelay() {
    multiplier = Math.min(MAX_MULTIPLIER, multiplier + 1);
  }

  void recordTimelyAnswer() {
    multiplier = Math.max(1, multiplier - 1);
  }

  int getMultiplier() {
    return multiplier;
  }
}
