package io.seglog.runtime.simulated;

import java.util.random.RandomGenerator;

/** A uniform distribution of latencies, with inclusive bounds. */
record LatencyRange(long minNanos, long maxNanos) {
  long drawNanos(RandomGenerator random) {
    return random.nextLong(minNanos, maxNanos + 1);
  }
}
