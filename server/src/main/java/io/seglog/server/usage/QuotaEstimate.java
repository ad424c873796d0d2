package io.seglog.server.usage;

import java.util.Set;

/**
 * Derives the stored bytes of one quota from successive measurements. An incomplete measurement is
 * only a lower bound, so the bytes that disappeared with a source stay in the estimate until a
 * measurement is complete.
 */
final class QuotaEstimate {
  /** The brokers and shards that answered one measurement, and those that did not. */
  record Coverage(
      Set<Integer> brokerIds, Set<Integer> missingShardIds, boolean complete, boolean majority) {
    /** Returns whether the brokers that did not answer may be a working cluster of their own. */
    boolean mayBePartitioned() {
      return !majority && !missingShardIds.isEmpty();
    }

    /** The other side of a partition may be appending as much. */
    int getGrowthFactor() {
      return mayBePartitioned() ? 2 : 1;
    }
  }

  /** One quota's part of a measurement. See {@code UsageTables} in {@code usage.proto}. */
  record Sample(Coverage coverage, long storedBytes, long sealingBytes, long leaderlessBytes) {
    boolean hasSameSources(Sample other) {
      return coverage.equals(other.coverage) && leaderlessBytes == other.leaderlessBytes;
    }

    long getMeasuredBytes() {
      return storedBytes + sealingBytes;
    }
  }

  private Sample lastSample;
  private long lastEstimatedBytes;

  /** The estimate minus the weighted measured bytes. Constant while the sources are the same. */
  private long offsetBytes;

  /** The last sample's recovered bytes whose seal it did not show yet. */
  private long pendingRecoveredBytes;

  // One measurement can miss or double a segment that is sealed between two brokers' answers, so
  // these move only as far as the last two measurements agree.
  private long confirmedStoredBytes;
  private long confirmedEstimatedBytes;

  QuotaEstimate(long previousEstimatedBytes, Sample sample) {
    lastEstimatedBytes = previousEstimatedBytes;
    lastEstimatedBytes = estimateBytes(sample, /* sameSources= */ false);
    lastSample = sample;
    confirmedEstimatedBytes = Math.max(previousEstimatedBytes, lastEstimatedBytes);
  }

  /**
   * {@code unmeasuredSealBytes} were sealed into the missing shards since the last sample. They
   * have left the measured bytes, and are still stored. {@code recoveredBytes} return to the
   * measured bytes, and have stayed in the estimate since their leader failed.
   */
  void addSample(Sample sample, long unmeasuredSealBytes, long recoveredBytes) {
    if (sample.hasSameSources(lastSample)) {
      discountRecoveredBytes(sample, recoveredBytes);
    } else {
      pendingRecoveredBytes = 0;
    }
    offsetBytes += sample.coverage().getGrowthFactor() * unmeasuredSealBytes;
    long estimatedBytes = estimateBytes(sample, sample.hasSameSources(lastSample));
    confirmedStoredBytes =
        computeMedian(confirmedStoredBytes, lastSample.storedBytes(), sample.storedBytes());
    confirmedEstimatedBytes =
        computeMedian(confirmedEstimatedBytes, lastEstimatedBytes, estimatedBytes);
    lastSample = sample;
    lastEstimatedBytes = estimatedBytes;
  }

  /** Returns a lower bound. */
  long getStoredBytes() {
    return confirmedStoredBytes;
  }

  long getEstimatedBytes() {
    return confirmedEstimatedBytes;
  }

  /** Returns whether a repetition of the last measurement would start or end a refusal. */
  boolean needsConfirmation(long limitBytes) {
    return (confirmedStoredBytes >= limitBytes) != (lastSample.storedBytes() >= limitBytes)
        || (confirmedEstimatedBytes >= limitBytes) != (lastEstimatedBytes >= limitBytes);
  }

  /** Cancels at most the growth since the last sample, so the estimate does not fall. */
  private void discountRecoveredBytes(Sample sample, long recoveredBytes) {
    long availableBytes = pendingRecoveredBytes + recoveredBytes;
    long discountBytes =
        Math.clamp(sample.getMeasuredBytes() - lastSample.getMeasuredBytes(), 0, availableBytes);
    offsetBytes -= sample.coverage().getGrowthFactor() * discountBytes;
    pendingRecoveredBytes = Math.min(recoveredBytes, availableBytes - discountBytes);
  }

  private long estimateBytes(Sample sample, boolean sameSources) {
    long measuredBytes = sample.getMeasuredBytes();
    long weightedBytes = sample.coverage().getGrowthFactor() * measuredBytes;
    if (!sameSources) {
      offsetBytes =
          Math.max(Math.max(confirmedEstimatedBytes, lastEstimatedBytes), measuredBytes)
              - weightedBytes;
    }
    long estimatedBytes = Math.max(measuredBytes, weightedBytes + offsetBytes);
    return sample.coverage().complete()
        ? Math.min(estimatedBytes, measuredBytes + sample.leaderlessBytes())
        : estimatedBytes;
  }

  private static long computeMedian(long first, long second, long third) {
    return Math.clamp(first, Math.min(second, third), Math.max(second, third));
  }
}
