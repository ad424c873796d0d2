package io.seglog.protocol;

/**
 * The encoding of transactional producer ids. An id holds 31 bits of the transactional id's hash
 * above 32 low bits. The <i>number</i> {@code low * 32767 + epoch} counts every transaction and
 * fence of the transactional id. Stored data depends on this encoding.
 */
public final class TransactionNumbers {
  /** Epochs are below this; Kafka reserves {@link Short#MAX_VALUE}. */
  public static final int EPOCH_COUNT = Short.MAX_VALUE;

  private TransactionNumbers() {}

  /** Returns the 31-bit hash of the transactional id that issued {@code producerId}. */
  public static int getHash(long producerId) {
    return (int) (producerId >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  /**
   * Returns the number of a stored batch. A version 1 producer keeps its epoch, so the batches that
   * it sends belong to a number that is at least this one.
   */
  public static long computeNumber(long producerId, int producerEpoch) {
    return Integer.toUnsignedLong((int) producerId) * EPOCH_COUNT + producerEpoch;
  }

  /** Returns how the register of a version 1 transaction names a range. */
  public static int computeRangeHash(String topicName, int rangeIndex) {
    return TopicNames.hashName(topicName + "/" + rangeIndex);
  }

  public static long computeProducerId(int hash, long number) {
    return (long) hash << Integer.SIZE | number / EPOCH_COUNT;
  }

  public static short computeEpoch(long number) {
    return (short) (number % EPOCH_COUNT);
  }
}
