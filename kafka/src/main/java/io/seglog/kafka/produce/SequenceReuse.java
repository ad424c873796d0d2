package io.seglog.kafka.produce;

/**
 * What a connection knows about a batch whose producer may have given its sequence to other
 * records. Any such batch may be a delayed request that the producer has given up.
 *
 * @param followsFailedSend whether the connection's last response with this sequence failed a send
 * @param failedSendOffset the base offset of the last batch that was stored for a failed send of
 *     the connection, or {@link #NO_OFFSET}. The producer does not retry that batch.
 */
record SequenceReuse(boolean followsFailedSend, long failedSendOffset) {
  static final long NO_OFFSET = -1;
}
