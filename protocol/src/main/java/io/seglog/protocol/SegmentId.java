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

  /** Returns a hash whose XOR over a set of segments identifies the set. Shards compute it too. */
  public long computeDigest() {
    long topicHash = Hashes.mixBits(Hashes.mixBits(rangeId.topicHigh()) + rangeId.topicLow());
    return Hashes.mixBits(topicHash + ((long) rangeId.index() << Integer.SIZE) + epoch);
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
