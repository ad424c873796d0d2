package io.seglog.kafka.produce;

/** Identifies a batch that this leader has committed, also after its records are removed. */
record CommittedBatch(long baseOffset, BatchDigest digest, long baseTimestamp) {}
