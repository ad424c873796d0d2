# An idempotent KafkaJS retry can be stored twice after another send has taken its sequence

**Status:** in 0.4, a client limitation (W8 of [the known losses](../known-losses.md)). In 0.3, open. It remains of [the sequence reuse](clients-kafkajs-sequence-reuse.md), and loses no record.

**Found by:** The model-run client check. The remaining cases come from reading the code.

**Symptom:** A batch is stored but not answered, another send takes its sequence, and its retry is stored again. That needs a second leader change before the retry, a retry
after 10 minutes, an eviction from the 1 MiB of digests, keyless records that the retry partitions differently, sends in flight to the old and the new leader at once,
or a missed response that had a non-retriable error for another partition.

**Cause:** The retry has the producer's next sequence and new timestamps, so only its content links it to the original. The digest of that is in one leader's memory.

**Fix:** None for these cases.

**Failed attempts:** The digest in memory fixed the case of one failover. Comparing with the retained batches cannot replace it, because concurrent sends store far more than five
during the client's backoff. A digest in the producer state would change the snapshot, and followers would have to decompress the displaced batch; that was not built. It would not
help records that move to another partition. After a missed error, the requests equal those of an application that has seen it and sends the same records later,
which must be stored (`storesNewSendsThatShareRecordsWithFailedOne`).

Keeping only the displaced offsets in the producer state was rejected on reading: a follower records a segment in a table of its own, which retains five batches, so
`ProducerTable.addBatches` cannot see a displacement at the segment's start. That is where a failover puts it.

**Cost:** None.

**Test:** `KafkaJsSequenceReuseTest.refusesRetryOfDisplacedBatchAfterAnotherLeaderChange` is expected to fail.
