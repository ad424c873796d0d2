package io.seglog.replication;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Route;
import java.util.concurrent.TimeUnit;

/**
 * The traffic of a range whose active segment this broker leads.
 *
 * @param bytesPerSecond the expected rate of this range alone; 0 until it has had several writes
 * @param recentBytesPerSecond smoothed like a broker's load. It is noisy, but its sums are
 *     unbiased.
 * @param writtenShare the share of about the last 30 seconds in which the range was written
 */
public record RangeLoad(
    RangeId rangeId,
    Route route,
    long bytesPerSecond,
    long recentBytesPerSecond,
    double writtenShare,
    WriterSummary writers) {
  /** The weight of all earlier samples in a smoothed rate, as a duration. */
  public static final long SMOOTHING_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
}
