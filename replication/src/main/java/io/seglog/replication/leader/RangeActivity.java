package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Route;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.RangeLoad;
import java.util.concurrent.TimeUnit;

/**
 * The writers, write rate and idle time of one range, sampled about once per second while it is
 * written. It extends the sketch, because a separate object would cost each append a cache miss.
 */
final class RangeActivity extends WriterSketch {
  /** The weight that older samples keep at each new one, while every sample has a write. */
  private static final float FAST_DECAY = 0.7f;

  /** The same for a range that is written less often, whose rate needs a longer history. */
  private static final float SLOW_DECAY = 0.97f;

  /** One write predicts no further ones, so a rate needs the weight of more than one. */
  private static final float MIN_WRITTEN_SAMPLE_COUNT = 1.2f;

  private static final long RECENT_WRITE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long committedBytes;
  private long sampleNanos;
  private long sampledBytes;
  private float recentBytesPerSecond;
  private long idleNanos;

  // Sums over the samples, with decaying weights.
  private float recentBytes;
  private float recentSeconds;
  private float writtenSampleCount;

  RangeActivity(long nowNanos) {
    sampleNanos = nowNanos;
  }

  void recordWriter(AppendOptions options) {
    addBatch(options.writerKey(), options.isClientInLocalDatacenter());
  }

  void recordCommit(int sizeBytes) {
    committedBytes += sizeBytes;
  }

  long getCommittedBytes() {
    return committedBytes;
  }

  void addSample(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    sampleNanos = nowNanos;
    long newBytes = committedBytes - sampledBytes;
    sampledBytes = committedBytes;
    recentBytesPerSecond =
        (recentBytesPerSecond * RangeLoad.SMOOTHING_NANOS + (float) newBytes * 1e9f)
            / (float) (RangeLoad.SMOOTHING_NANOS + elapsedNanos);
    // A sample of an inactive range replaces one for each of its seconds.
    float slowDecay = (float) StrictMath.pow(SLOW_DECAY, (double) elapsedNanos / 1e9);
    float decay = newBytes > 0 && idleNanos == 0 ? FAST_DECAY : slowDecay;
    recentBytes = decay * recentBytes + (float) newBytes;
    recentSeconds = decay * recentSeconds + (float) elapsedNanos / 1e9f;
    writtenSampleCount = slowDecay * writtenSampleCount + (newBytes > 0 ? 1 : 0);
    idleNanos = newBytes > 0 ? 0 : idleNanos + elapsedNanos;
  }

  long getBytesPerSecond() {
    return writtenSampleCount < MIN_WRITTEN_SAMPLE_COUNT ? 0 : (long) (recentBytes / recentSeconds);
  }

  /** {@code placementGroup} replaces the writers unless it is empty. */
  RangeLoad describeLoad(RangeId rangeId, Route route, String placementGroup) {
    return new RangeLoad(
        rangeId,
        route,
        getBytesPerSecond(),
        (long) recentBytesPerSecond,
        writtenSampleCount * (1 - SLOW_DECAY),
        placementGroup.isEmpty() ? createSummary() : createGroupSummary(placementGroup));
  }

  boolean wasRecentlyWritten(long nowNanos) {
    return committedBytes > 0 && getIdleNanos(nowNanos) < RECENT_WRITE_NANOS;
  }

  /** Returns the time since the last commit, or since the range was loaded. */
  long getIdleNanos(long nowNanos) {
    return committedBytes > sampledBytes ? 0 : idleNanos + nowNanos - sampleNanos;
  }
}
