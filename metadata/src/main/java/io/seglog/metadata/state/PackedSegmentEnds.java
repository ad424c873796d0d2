package io.seglog.metadata.state;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.SegmentEnds;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** Holds an entry in 32 bytes, and builds its much larger message only when it is read. */
final class PackedSegmentEnds extends AbstractList<SegmentEnds.Entry> implements RandomAccess {
  private static final int ENTRY_LENGTH = 4;

  private long[] words = new long[ENTRY_LENGTH];
  private int entryCount;

  void addSegment(SegmentId segmentId, long endOffset) {
    int start = entryCount++ * ENTRY_LENGTH;
    if (start == words.length) {
      words = Arrays.copyOf(words, (entryCount + entryCount / 4) * ENTRY_LENGTH);
    }
    RangeId rangeId = segmentId.rangeId();
    words[start] = rangeId.topicHigh();
    words[start + 1] = rangeId.topicLow();
    words[start + 2] =
        ((long) rangeId.index() << Integer.SIZE) | Integer.toUnsignedLong(segmentId.epoch());
    words[start + 3] = endOffset;
  }

  @Override
  public SegmentEnds.Entry get(int index) {
    int start = Objects.checkIndex(index, entryCount) * ENTRY_LENGTH;
    var rangeId =
        new RangeId(words[start], words[start + 1], (int) (words[start + 2] >> Integer.SIZE));
    return SegmentEnds.Entry.newBuilder()
        .setSegment(new SegmentId(rangeId, (int) words[start + 2]).toKey())
        .setEndOffset(words[start + 3])
        .build();
  }

  @Override
  public int size() {
    return entryCount;
  }
}
