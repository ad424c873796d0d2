package io.seglog.kafka.produce;

import io.seglog.protocol.message.ForwardAppend.Repetition;

/**
 * What a broker knows about a batch whose producer may have given its sequence to other records.
 * Any such batch may be a delayed request that the producer has given up.
 *
 * @param followsFailedSend whether this is the first batch since the broker failed a send with its
 *     sequence
 * @param repetition whether that send had the same records
 * @param failedSendOffset the base offset of the last batch that was stored for a failed send of
 *     the connection, or {@link #NO_OFFSET}. The producer does not retry that batch.
 */
record SequenceReuse(
    BatchDigest digest, boolean followsFailedSend, Repetition repetition, long failedSendOffset)
    implements DuplicateCheck {
  static final long NO_OFFSET = -1;

  /** Any other producer repeats a batch unchanged, and may have several in flight. */
  boolean mayBeKafkaJs() {
    return !digest.includesTimestamps();
  }
}
