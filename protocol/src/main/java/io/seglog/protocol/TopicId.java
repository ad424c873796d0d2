package io.seglog.protocol;

import io.seglog.protocol.message.TopicKey;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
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

  /**
   * Returns an id with the same name hash, whose other bits are a SHA-256 digest of this id and the
   * arguments. Nobody can find inputs that give the id of another topic.
   */
  public TopicId derive(String topicName, long issuedAtMillis) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
    digest.update(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(high)
            .putLong(low)
            .putLong(issuedAtMillis)
            .flip());
    ByteBuffer bits = ByteBuffer.wrap(digest.digest(topicName.getBytes(StandardCharsets.UTF_8)));
    return new TopicId(((long) getNameHash() << 33) | (bits.getLong() >>> 31), bits.getLong());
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
