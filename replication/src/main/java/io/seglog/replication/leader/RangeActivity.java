package io.seglog.replication.leader;

/** The write rate and idle time of one range, sampled about once per second. */
final class RangeActivity {
  /** Weight of a new sample in the exponential moving average. */
  private static final double SMOOTHING_FACTOR = 0.3;

  private long sampledBytes;
  private double bytesPerSecond;
  private long idleNanos;

  void addSample(long totalBytes, long elapsedNanos) {
    long newBytes = totalBytes - sampledBytes;
    sampledBytes = totalBytes;
    bytesPerSecond += SMOOTHING_FACTOR * (newBytes * 1e9 / elapsedNanos - bytesPerSecond);
    idleNanos = newBytes > 0 ? 0 : idleNanos + elapsedNanos;
  }

  long getBytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** Returns the time since the last commit, or since the range was loaded. */
  long getIdleNanos(long totalBytes) {
    return totalBytes > sampledBytes ? 0 : idleNanos;
  }
}
