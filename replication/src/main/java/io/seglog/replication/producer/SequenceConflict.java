package io.seglog.replication.producer;

import java.util.OptionalLong;

/**
 * How a batch whose records must be compared relates to the stored batches of its producer.
 *
 * @param repeatsSequence see {@link ProducerTable#repeatsSequence}
 * @param isRetry whether a retained batch has the same sequence and record count
 * @param overlappedOffset the base offset of the retained batch that contains a repeated sequence
 */
public record SequenceConflict(
    RetainedBatches retained,
    boolean repeatsSequence,
    boolean isRetry,
    OptionalLong overlappedOffset) {}
