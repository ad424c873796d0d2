# After a refused batch, idempotent KafkaJS's next send to another topic is acknowledged and not stored

**Status:** fixed.

**Found by:** The model-run check of the fixes.

**Symptom:** A `sendBatch` to two topics of one leader failed, because one topic was at its quota or deleted, or its record was too large. The next send to the other topic got
the offset of the failed send's record, and was never stored. With another record count, every later send failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`. Recreating a topic with
fewer partitions did that to 5 of 6 producers.

**Cause:** KafkaJS 2.2.4 rewinds the sequences of all partitions of a request if any has an error. The leader recognized a retry by its sequence and record count alone.

**Fix:** The leader [compares the records](clients-kafkajs-sequence-reuse.md), and stores a batch that differs. `ProduceResponder` notes when a response fails a send. The next
batch with that sequence cannot be a retry by the client, so it is stored unless it equals the stored batch, also if they share some records.

**Failed attempts:** Rejected on reading the client: refusing the different batch, because each refusal rewinds the sequence again, so the producer would never continue.
Storing every batch after a failed send, because an application that repeats a `sendBatch` until a quota is raised would store the other topic's records each time.

**Cost:** A new send with exactly the keys, values and headers of the failed one gets the failed one's offset, and thus its timestamps.

**Test:** `KafkaJsSequenceReuseTest.storesNextSendAfterRefusalForOtherTopic` and `storesNewSendsThatShareRecordsWithFailedOne` failed without the fix. On real processes, none of
the three refusals loses a record. After a recreation with one partition, explicit or automatic, 0 of 6 producers are stuck and no send fails.
