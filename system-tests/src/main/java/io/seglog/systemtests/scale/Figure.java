package io.seglog.systemtests.scale;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** One row of a report. A value of null means that the event did not occur during the scenario. */
record Figure(String figure, @Nullable BigDecimal value, String target, Verdict verdict) {
  enum Verdict {
    /** The figure has no target. */
    INFO,
    PASS,
    /** A performance target is not met. */
    MISS,
    /** A guarantee is violated, or an operation failed. */
    FAIL
  }

  static Figure createInfo(String name, double value) {
    return new Figure(name, roundValue(value), "", Verdict.INFO);
  }

  static Figure createAtMost(String name, double value, double limit) {
    return new Figure(
        name,
        roundValue(value),
        "<= " + roundValue(limit),
        value <= limit ? Verdict.PASS : Verdict.MISS);
  }

  static Figure createAtLeast(String name, double value, double limit) {
    return new Figure(
        name,
        roundValue(value),
        ">= " + roundValue(limit),
        value >= limit ? Verdict.PASS : Verdict.MISS);
  }

  static Figure createRequiredZero(String name, long count) {
    return new Figure(
        name, BigDecimal.valueOf(count), "0", count == 0 ? Verdict.PASS : Verdict.FAIL);
  }

  private static @Nullable BigDecimal roundValue(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value)
            .setScale(value >= 100 || value == Math.rint(value) ? 0 : 2, RoundingMode.HALF_UP)
        : null;
  }
}
