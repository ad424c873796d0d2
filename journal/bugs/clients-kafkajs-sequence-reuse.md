# After a failover, an idempotent KafkaJS send to one partition is acknowledged and not stored

**Status:** fixed. [Some retries can still be stored twice](clients-kafkajs-displaced-retry-stored-twice.md). The rules for [delayed requests](sequence-delayed-request-after-failed-send-stored-twice.md)
and [digests](sequence-timed-out-attempt-consumes-digest.md) have changed since. Contrary to the fix below, [a producer that reconnects between sends can be stuck](sequence2-reconnecting-producer-stuck.md).

**Found by:** The model-run client check.

**Symptom:** Three kills under 12 producers, each with four concurrent sends of one record, lost 6 acknowledged records and stored 6 others twice.

**Cause:** KafkaJS 2.2.4 rewinds its sequence after a failed request, and the next send to get the broker's lock takes it. The new leader answered that send with the offset of
the stored but unanswered batch. The retry of that batch then had a later sequence, and was stored again.

**Fix:** `SequenceReuseGuard` reads the producer's retained batches from the log when a KafkaJS batch repeats a sequence, and acknowledges it only if all keys, values and
headers are equal. A different batch is stored. Every replica already restarts a producer's state at an unexpected sequence, so no stored format changes. The leader keeps
a digest of the displaced batch for 10 minutes, and fails one equal batch with an unknown outcome. A batch that may be a copy in another way fails likewise: a retry with other
boundaries, a delayed request, or one whose original is removed. That error fails the send, after which the next batch is stored, so the producer is never stuck.

**Failed attempts:** All were rejected on reading the client.

- `RetainedBatchComparison` as it is: it compares timestamps, which each attempt renews, and only one record, which cannot justify an acknowledgement.
- Acknowledging the displaced batch's retry with its old offset: it cannot be told from a new send of equal records. Of the values on, off, on, the last would be lost.
- Holding the other send until the retry arrives: that send holds the lock that the retry needs.
- Keeping digests of batches whose send has failed: each refusal would displace the other partitions' batches, so a producer with few distinct values would keep failing.

**Cost:** A repeated KafkaJS sequence waits for the producer's batches to commit, and reads up to five. The displaced send fails with `UNKNOWN_SERVER_ERROR` although it is
stored: 11 of 70,000 sends in three kills. A retry whose original was removed fails too, where it was acknowledged. Digests take at most 1 MiB per loop. `ForwardAppend` has
two more fields, which earlier releases neither set nor read. Idempotent sarama counts as KafkaJS if it sends Produce 7 with no name and its own client id.

**Test:** In `KafkaJsSequenceReuseTest`, every test failed without the fix, except the two of true retries (`acknowledgesRetryWithNewTimestampsAtNewLeader` and
`storesRepeatedFailedSendOnce`). Four runs of the original reproduction, one with eight concurrent sends, lost nothing and stored nothing twice in 275,000 sends.
