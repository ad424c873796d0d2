package io.seglog.protocol;

import io.seglog.protocol.message.TopicKey;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Identifies one creation of a topic. The top 31 bits are the hash of the name, so the id alone
 * locates the topic's shard. The other 97 bits are random.
 */
public record TopicId(long high, long low) implements Comparable<TopicId> {
  public static TopicId generate(String topicName, RandomGenerator random) {
    long high = ((long) TopicNames.hashName(topicName) << 33) | (random.nextLong() >>> 31);
    return new TopicId(high, random.nextLong());
  }

  public static TopicId fromKey(TopicKey key) {
    return new TopicId(key.getHigh(), key.getLow());
  }

  public TopicKey toKey() {
    return TopicKey.newBuilder().setHigh(high).setLow(low).build();
  }

  /** Returns {@link TopicNames#hashName} of the topic's name. */
  public int getNameHash() {
    return (int) (high >>> 33);
  }

  public RangeId getRangeId(int index) {
    return new RangeId(high, low, index);
  }

  @Override
  public int compareTo(TopicId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return new UUID(high, low).toString();
  }
}
