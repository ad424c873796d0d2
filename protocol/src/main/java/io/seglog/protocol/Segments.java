package io.seglog.protocol;

import io.seglog.protocol.message.SegmentInfo;

/** Reads {@link SegmentInfo} values. */
public final class Segments {
  private Segments() {}

  /** Returns the epoch in which the segment's first offset was appended. */
  public static int getFirstEpoch(SegmentInfo segment) {
    return segment.hasFirstEpoch() ? segment.getFirstEpoch() : segment.getEpoch();
  }
}
