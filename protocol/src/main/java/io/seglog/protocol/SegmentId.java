package io.seglog.protocol;

import io.seglog.protocol.message.SegmentKey;

/**
 * Identifies a segment by its range and the range epoch that its opening produced. The outputs of
 * compaction have negative epochs.
 */
public record SegmentId(RangeId rangeId, int epoch) implements Comparable<SegmentId> {
  public static SegmentId fromKey(SegmentKey key) {
    return new SegmentId(RangeId.fromKey(key.getRange()), key.getEpoch());
  }

  public SegmentKey toKey() {
    return SegmentKey.newBuilder().setRange(rangeId.toKey()).setEpoch(epoch).build();
  }

  @Override
  public int compareTo(SegmentId other) {
    int order = rangeId.compareTo(other.rangeId);
    return order != 0 ? order : Integer.compare(epoch, other.epoch);
  }

  @Override
  public String toString() {
    return rangeId + "@" + epoch;
  }
}
