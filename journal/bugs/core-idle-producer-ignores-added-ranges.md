# An idle native producer maps keys by the old range count

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A topic grew from one range to four while its producer was idle. After 180 s, the producer sent 100 keys, all to range 0; 72 belong to other ranges.
The documented bound is about a minute. With one record every 10 s, no key was misplaced.

**Cause:** A sweep only marks the topic. `TopicWriter.addRecord` routes the next record and then starts the lookup, and routes all further records by the old
count until the reply. That holds until the producer forgets the topic, after about 10 idle minutes.

**Fix:** If the record that triggers the lookup comes more than 5 s after the sweep, records that are routed by key wait for that lookup. Later records of the
topic queue behind them. The wait ends after 3 s or a quarter of `deliveryTimeout`, whichever is shorter, so that appends continue in a shard outage.

**Failed attempts:** Starting the lookup from the sweep passed `AddedRangesTest`, but costs 10 lookups per idle topic, and failed two cases of `IdleRangeTest`.

**Cost:** The first keyed records after such a pause wait for one lookup, or up to 3 s if the shard does not answer ([once per outage](native-keyed-sends-wait-in-shard-outage.md)). They then use the old count, as any producer
does whose lookup fails. There are no additional lookups, and a topic with a record at least every 5 s never waits.

**Test:** `AddedRangesTest`: without the fix, 100 keys go to one of four ranges after 8 idle minutes.
`ProducerCoreTest.appendsInOrderAfterIdlePeriodWhileShardIsUnavailable` covers the timeout.
