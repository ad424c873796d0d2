# A renumbered batch is stored twice after its original was removed, or through librdkafka's race

**Status:** fixed.

**Found by:** The project's own journal, documents or test runs.

**Symptom:** A copy was stored again if it came over 10 minutes after its removed original. librdkafka also reported deliveries without an offset.

**Cause:** The refusal for removed batches ended after 10 minutes. Separately, one thread of librdkafka can send a batch while another is still requeueing its predecessor, and
the successor's acknowledgement then completes both.

**Fix:** The refusal lasts as long as the producer state. librdkafka's first batch on a connection gets a resend request, like the Java client's, unless
it is known to be in order.

**Failed attempts:** None.

**Cost:** With event times that do not increase, a quiet partition can refuse five new batches for a day instead of 10 minutes. So can one whose producer state has no timestamp:
for compressed batches with `LogAppendTime`, more than 12,000 producers, or state from earlier releases. librdkafka pays one `retry.backoff.ms` per partition after a failover or a reconnect.

**Test:** `KafkaRenumberingTest.refusesCopyLongAfterItsOriginalWasRemoved` and `refusesLibrdkafkaBatchThatMayOvertakeRequeuedOne` failed without the fix.
`refusesCompressedCopyLongAfterItsOriginalWithAppendTimeWasRemoved` did too.
