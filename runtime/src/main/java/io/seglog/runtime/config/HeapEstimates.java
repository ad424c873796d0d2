package io.seglog.runtime.config;

/**
 * The measured heap of the items that count toward more than one limit: their own, and the broker's
 * {@code state.bytes}. An estimate with a single user is declared there.
 */
public final class HeapEstimates {
  public static final int CONNECTION_BYTES = 3 << 10;
  public static final int TLS_CONNECTION_BYTES = 8 << 10;
  public static final int SUBSCRIPTION_BYTES = 128;
  public static final int FETCHED_PARTITION_BYTES = 320;
  public static final int LOADED_RANGE_BYTES = 1536;
  public static final int FOLLOWED_SEGMENT_BYTES = 640;
  public static final int SEGMENT_FENCE_BYTES = 80;

  /**
   * A led range with the two replicas that a balanced broker follows for each, rounded up to a
   * power of two for their stored state.
   */
  public static final int REPLICATED_RANGE_BYTES =
      Integer.highestOneBit(LOADED_RANGE_BYTES + 2 * FOLLOWED_SEGMENT_BYTES) * 2;

  /** An entry of a producer table, including unused capacity. */
  public static final int PRODUCER_BYTES = 128;

  /** The copy of an entry with five batches that a seal or a checkpoint encodes. */
  public static final int ENCODED_PRODUCER_BYTES = 48;

  private HeapEstimates() {}
}
