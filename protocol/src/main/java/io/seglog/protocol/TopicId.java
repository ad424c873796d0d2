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
  private static final int MAX_BALANCED_LOOP_COUNT = 16;
  private static final int MAX_CANDIDATE_COUNT = 64;

  /** Bounds the work of {@link #balanceLoops}. Many ranges spread evenly by themselves. */
  private static final int MAX_HASH_COUNT = 4096;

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

  /**
   * Returns the id, among this one and a few that follow from it, whose first {@code rangeCount}
   * ranges are spread most evenly over the data loops. The busiest loop limits a broker, and stored
   * data and older clients fix {@link RangeId#getLoopIndex}, so only the id can improve the spread.
   * journal/large-brokers.md has the gain.
   */
  public TopicId balanceLoops(int rangeCount) {
    int candidateCount = Math.min(MAX_CANDIDATE_COUNT, MAX_HASH_COUNT / Math.max(1, rangeCount));
    if (rangeCount < 2 || candidateCount < 2) {
      return this;
    }
    TopicId bestId = this;
    int bestScore = computeImbalance(rangeCount);
    for (int index = 1; index < candidateCount; index++) {
      var candidate = new TopicId(high, Hashes.mixBits(low + index));
      int score = candidate.computeImbalance(rangeCount);
      if (score < bestScore) {
        bestId = candidate;
        bestScore = score;
      }
    }
    return bestId;
  }

  /** Sums the squared range counts of the loops, with equal weight for 2, 4, 8 and 16 loops. */
  private int computeImbalance(int rangeCount) {
    int[] rangeCounts = new int[MAX_BALANCED_LOOP_COUNT];
    for (int index = 0; index < rangeCount; index++) {
      rangeCounts[getRangeId(index).getLoopIndex(MAX_BALANCED_LOOP_COUNT)]++;
    }
    int score = 0;
    for (int loopCount = MAX_BALANCED_LOOP_COUNT; loopCount > 1; loopCount /= 2) {
      for (int index = 0; index < loopCount / 2; index++) {
        int lowerCount = rangeCounts[index];
        int upperCount = rangeCounts[index + loopCount / 2];
        score += loopCount * (lowerCount * lowerCount + upperCount * upperCount);
        rangeCounts[index] += upperCount;
      }
    }
    return score;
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
