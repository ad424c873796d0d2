package io.seglog.kafka.produce;

/** Whether a batch's producer may have given its sequence to other records. */
enum SequenceReuse {
  /** The sequence identifies the records, or the batch has no producer id. */
  NONE,
  /** The batch may be new, a retry, or a delayed request that the producer has given up. */
  POSSIBLE,
  /** The last request with this sequence failed its send, so the batch is not a retry of it. */
  AFTER_FAILED_SEND
}
