# An idempotent aiokafka producer fails every send after a long outage

**Status:** fixed

**Found by:** The model-run Kafka check.

**Symptom:** After a shard outage of 55 s, every send failed with `OutOfOrderSequenceNumber`.

**Cause:** aiokafka consumes the sequence numbers of the batches that it expires, and never starts a new epoch. The range refused the gap for as long as it remembered the
producer.

**Fix:** For unnamed clients with Produce 7 or lower, a batch after a gap gets a resend request. If it returns with no lower one before it, the sequence continues from it. A
skipped batch that arrives later gets an unknown outcome, never an acknowledgement.

**Failed attempts:** None.

**Cost:** One retriable error per gap.

**Test:** `KafkaForwardingTest.continuesAfterSkippedSequencesOnceBatchIsResent` failed without the fix.
The original reproduction passed in one run; it showed the bug in only half of its earlier runs.
