# On a full disk, shard or broker, an ended transaction held its readers

**Status:** fixed, except for the two cases at the end.

**Found by:** the model-run check of limits, on real brokers, and the model-run design review for a full shard.

**Symptom:** All disks filled while a transaction was open. Its commit succeeded, but `read_committed` got 0 of 1,001 records until a delete had freed space.

**Cause:** A marker was exempt from quotas, but needed a segment, and five checks refused that like any other: the choice of replicas, the leader's store, the follower's link, the shard's hard limit
and the leader's limit on loaded ranges. A full shard also refused the seal that has to precede the marker, for its producer state.

**Fix:** An idle range that gets no ordinary segment opens a *marker segment* for its decided transactions, and seals it at once. Brokers that refuse segments for their disk or heap take it, in the half of
`storage.reserved.bytes` that recoveries may use, and the shard admits it at any size. It takes no records, so the excess is one segment per transaction that was open. A follower needs no flag:
a full store keeps a link until that carries a batch of records. A range with an open transaction is loaded beyond the leader's limit, and a full shard admits its seal.

**Rejected on paper:** Closing the transaction in the shard without a marker, because a shard recovery takes a transaction without a marker for aborted. Advancing the last stable offset in memory,
because the register may expire before the marker is written, and compaction would still stop at that offset.

**Cost:** At a limit, a marker takes two shard commands, a segment, and up to 2 s more. Appends pay one field test on the leader and one on the follower.

**Still open:** With less than half of the reserve free on all but one broker, which takes another program's files, markers wait for space. While a voter's shards take seven eighths of its `state.bytes`,
a seal with a flood of producers still waits 10 minutes for their eviction, and so do its markers. No leader knows the sum of all leaders' producers, so admitting those seals could end every voter, again at each restart.

**Test:** The six cases of `MarkerAtLimitTest`, and `EndedTransactionMemoryTest.fullShardAdmitsSealThatPrecedesMarker`, failed without the fix.
