# A read after an acknowledged trim returned trimmed records

**Status:** fixed

**Found by:** the model-run history check.

**Symptom:** A consumer that started below the new start offset right after a trim got the trimmed record in a few percent of 600 rounds.

**Cause:** The trim was acknowledged when the shard applied it. The range's leader learned of it by a notice, which an election could delay by two
minutes and a cut link for good, and the followers later still.

**Fix:** Before it acknowledges a trim, the broker asks the range's leader for the earliest offset, and the leader adopts what it reports. A
subscription, or a Kafka fetch that does not continue its connection's last read, is served only after the leader has confirmed its leadership. A
follower gets the start offset with that confirmation.

**Failed attempts:** A shard read at each start of a read was rejected: active segments must stay readable while their shard is down.

**Cost:** Two shard reads and one request more per trim, which fails with `OUTCOME_UNKNOWN` if the leader does not answer. One round trip when a
reader starts behind the end, two at a follower. A leader of an earlier release still learns of a trim only by the notice.

**Test:** `StaleReadTest.servesNoTrimmedRecordToKafkaConsumer` and `servesNoTrimmedRecordToNativeConsumer` failed without the fix. The original
reproduction passes.
