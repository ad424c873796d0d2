package io.seglog.protocol;

import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import java.util.concurrent.TimeUnit;

/** Reads {@link SegmentInfo} values. */
public final class Segments {
  /**
   * A segment holds at most this many records. An unclean seal leaves a gap of as many offsets, so
   * no later record gets the offset of a lost one.
   */
  public static final int MAX_RECORD_COUNT = 1_000_000_000;

  /**
   * Time for which a broker serves a segment that compaction may have replaced without its
   * knowledge. It applies to all topics, because a broker can also miss a change of the policy.
   */
  public static final long READ_LEASE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Time that a shard adds to {@code delete.retention.ms}, so that a tombstone outlives each lease
   * on its key's values. A deposed leader can use three leases in sequence: for a pause, to detect
   * that its followers are gone, and for the frozen segment.
   */
  public static final long TOMBSTONE_MARGIN_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(3 * READ_LEASE_NANOS);

  private Segments() {}

  /** Returns the epoch in which the segment's first offset was appended. */
  public static int getFirstEpoch(SegmentInfo segment) {
    return segment.hasFirstEpoch() ? segment.getFirstEpoch() : segment.getEpoch();
  }

  /**
   * Returns the offset at which the range continues, for a page that was listed from an offset at
   * or above its start offset. A higher result than that offset is the end of a gap.
   */
  public static long getFirstBaseOffset(SegmentPage page) {
    return page.getSegmentsCount() == 0
        ? page.getSealedEndOffset()
        : page.getSegments(0).getBaseOffset();
  }
}
