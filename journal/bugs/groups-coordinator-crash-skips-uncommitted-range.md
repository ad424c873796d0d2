# A coordinator crash makes static and KIP-848 members skip records

**Status in 0.3:** fixed for ranges without a segment when the group subscribed; open for a range with earlier records, and if the holder of the copy fails too

**Status in 0.4:** Fixed for coordinator changes and KafkaJS; an ordinary rebalance is shared (W4 of [the known losses](../known-losses.md)).

**Found by:** the model-run client check.

**Symptom:** With `auto.offset.reset=latest`, four groups of Java and librdkafka members missed 31 to 55 of 2,590 records while each broker was killed in turn.

**Cause:** The next coordinator does not continue such members. They joined again, found no offset for a partition without a commit, and moved to its end.
The copy had the positions of `EmptyRanges`, but OffsetFetch returned them only after a shard outage.

**Fix:** A coordinator that restores a copy marks its positions as lost, and OffsetFetch returns marked positions. They end once the group is empty and awaits no earlier
member, or if the shard shows that the copy was stale. A position is the offset at which its range was empty, so it skips nothing under any policy.
The copy is now sent when the ranges have been checked and the first member has its assignment, and not at the next tick.
If the crashed coordinator returns before any member, its successor keeps the restored topics as a copy. It used to discard them with the empty group, and members
that were processing a long batch skipped records (`keepsPositionIfCoordinatorReturnsBeforeMember`).

**Failed attempts:** None was built for a range with earlier records. No offset is right for both policies, which the coordinator does not know: the first one gives a
`latest` member the whole history, and the end at the assignment makes an `earliest` member skip it. Continuing those members from the copy is not safe as it stands: the shards
validate only a classic generation, whereas a KIP-848 member's commits depend on state that changes with each heartbeat, and a stale static member would fence its replacement.

**Cost:** Field 5 of `EmptyRangesSnapshot`, which earlier builds ignore. After a crash, OffsetFetch can show an offset that nobody has committed. Members that start within 45 s of it,
or join the running group, get that offset whatever their policy, and read up to 5 minutes of earlier records.

**Test:** In `UncommittedPositionTest`, the four cases of `keepsPositionOf...AfterCoordinatorCrash` failed without the fix, and the original reproduction misses no record.
`keepsPositionInRangeWithEarlierRecordAfterCoordinatorCrash` is expected to fail.
