# Aborted transactions grew the heap beyond `state.bytes`

**Status:** fixed.

**Found by:** the model-run check of limits, on real brokers without a fault.

**Symptom:** Four producers aborted transactions of 1,000 partitions. The state of all brokers reached 86 to 90 MiB of a 96 MiB heap, and they stayed full after the load.

**Cause:** Every replica keeps 64 bytes per abort until the seal. The only bound was 16,384 per segment, which is 1 MiB per range.

**Fix:** `AbortBudget` bounds the aborts of a data loop's led ranges by `producer.state.bytes`. From half of it, ranges above an equal share roll, which leaves one interval per segment. At all of it, they
refuse new transactions retryably. Followers have no say in a roll, so the leader lowers both limits when gossip reports a replica's broker as full.

**Failed attempts:** The first version rolled at a third of the setting, and the shard counted 64 bytes per abort. The state stayed at 24 MiB, but each roll also lists the aborts that span it, and
those filled the topic's shard, which refused a new topic after the load. The shard now packs an abort into 24 bytes, and rolls start later.

Rejected on paper: folding the older aborts of an active segment into an unlisted interval, which needs no roll. That interval keeps growing, so a lagging reader would scan it again and again.

**Cost:** A flood of aborts causes rolls, whose segments remain until retention. These rolls stop at the limits on small segments, because they would otherwise fill the store or the shard. A range at the hard limit
then refuses new transactions until its segment reaches its size or age, by default within an hour.

| Aborts, on three brokers with 96 MiB of heap | Highest state | After the load |
|---|---|---|
| 1.7 million | 22 MiB | All topic creations succeed. |
| 5.1 million, in 240 s | 31 MiB | The topic's 17,553 segments fill its shard's share, which refuses new topics, as after any other rolls. No transaction failed. |

**Test:** `EndedTransactionMemoryTest.rollsSegmentAtSoftLimitOfAborts`, `rollsSegmentWithFewerAbortsIfFollowerLacksMemory` and `refusesOnlyNewTransactionsAtHardLimitOfAbortsUntilRoll` failed without the fix.
