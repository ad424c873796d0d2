package io.seglog.protocol.record;

/** Maps a key to a range as Kafka's default partitioner does, so both protocols agree. */
public final class KeyPartitioner {
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  private KeyPartitioner() {}

  /** {@code keyHash} is a result of {@link #hashKey}. */
  public static int selectRangeIndex(int keyHash, int rangeCount) {
    return keyHash % rangeCount;
  }

  /** Returns the non-negative hash whose remainder selects the range. */
  public static int hashKey(byte[] key) {
    return computeMurmur2(key) & Integer.MAX_VALUE;
  }

  private static int computeMurmur2(byte[] key) {
    int hash = SEED ^ key.length;
    int tailIndex = key.length - key.length % Integer.BYTES;
    for (int index = 0; index < tailIndex; index += Integer.BYTES) {
      int word = readLittleEndian(key, index, index + Integer.BYTES) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    if (tailIndex < key.length) {
      hash = (hash ^ readLittleEndian(key, tailIndex, key.length)) * MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return hash ^ (hash >>> 15);
  }

  private static int readLittleEndian(byte[] bytes, int startIndex, int endIndex) {
    int value = 0;
    for (int index = endIndex - 1; index >= startIndex; index--) {
      value = (value << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]);
    }
    return value;
  }
}
