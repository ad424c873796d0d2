package io.seglog.protocol;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.message.RangeKey;
import java.util.Comparator;

/** Identifies one range. The topic id is inlined to save a cache miss in each map lookup. */
public record RangeId(long topicHigh, long topicLow, int index) implements Comparable<RangeId> {
  public static final int SIZE_BYTES = 20;

  public static RangeId fromKey(RangeKey key) {
    return new RangeId(key.getTopicHigh(), key.getTopicLow(), key.getIndex());
  }

  public static RangeId readFrom(ByteBuf buffer) {
    return new RangeId(buffer.readLong(), buffer.readLong(), buffer.readInt());
  }

  /**
   * Returns an order that keeps the ranges of each shard together. It starts at a different shard
   * for each {@code seed}, so that brokers with bulk work do not all send it to the same shard.
   */
  public static Comparator<RangeId> createShardOrder(int seed) {
    long rotation = Hashes.mixBits(seed);
    return (first, second) ->
        first.topicHigh == second.topicHigh
            ? first.compareTo(second)
            : Long.compare(first.topicHigh + rotation, second.topicHigh + rotation);
  }

  public RangeKey toKey() {
    return RangeKey.newBuilder()
        .setTopicHigh(topicHigh)
        .setTopicLow(topicLow)
        .setIndex(index)
        .build();
  }

  public void writeTo(ByteBuf buffer) {
    buffer.writeLong(topicHigh).writeLong(topicLow).writeInt(index);
  }

  public TopicId getTopicId() {
    return new TopicId(topicHigh, topicLow);
  }

  /** Returns the data loop that owns this range. Stored data depends on this function. */
  public int getLoopIndex(int dataLoopCount) {
    return (int) (Hashes.mixBits(topicLow + index) >>> 33) % dataLoopCount;
  }

  /**
   * Returns the index of the follower that recovers this range first when its leader fails. The
   * followers thus split a leader's ranges, and clients can predict the next leader.
   */
  public int getRecovererIndex(int followerCount) {
    return Math.floorMod(Hashes.mixBits(topicHigh + index), followerCount);
  }

  @Override
  public int compareTo(RangeId other) {
    int order = getTopicId().compareTo(other.getTopicId());
    return order != 0 ? order : Integer.compare(index, other.index);
  }

  @Override
  public String toString() {
    return getTopicId() + "/" + index;
  }
}
