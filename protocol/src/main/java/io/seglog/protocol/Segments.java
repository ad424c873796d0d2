package io.seglog.protocol;

import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;

/** Reads {@link SegmentInfo} values. */
public final class Segments {
  /**
   * A segment holds at most this many records. An unclean seal leaves a gap of as many offsets, so
   * no later record gets the offset of a lost one.
   */
  public static final int MAX_RECORD_COUNT = 1_000_000_000;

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
