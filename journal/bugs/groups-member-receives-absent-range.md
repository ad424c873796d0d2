# A classic Java member fails or blocks on a range that a recreated topic lacks

**Status:** fixed.

**Found by:** the model-run group recheck.

**Symptom:** A topic of 3 ranges was recreated with 2 under four Java members. A member received the absent range in 2 of 18 groups with default heartbeat intervals,
and in 9 of 12 with 1 s in the followers. With an equal range count, no group paused for more than about 1 s.

| The member | Result |
|---|---|
| Has `auto.offset.reset=none` | `poll` throws `NoOffsetForPartitionException` for about 4 s. |
| Calls `position` in its rebalance listener | All topics of the group stop for 57 s, and `poll` throws `TimeoutException`. |
| Calls `seek` in its rebalance listener | All topics of the group stop for the 113 s observed. |

**Cause:** The leader is [told of absent ranges](clients-smaller-recreated-topic-blocks-rebalance.md) only by a heartbeat in a stable group. If a follower starts the rebalance first,
the leader assigns the old range count, and the coordinator passes that on. The correcting rebalance then waits for the absent range's owner. After a seek,
that member retries its refused commit for up to `max.poll.interval.ms`.

**Fix:** `AbsentRangeFilter` removes absent ranges from each assignment, and the member joins again if one of them is added later. In the reproduction, 0 of 12 groups received the range or paused.

**Failed attempts:** A first version lost the removed ranges in a handover, trusted the range count of an unavailable shard, and ignored the protocol type.

**Cost:** One more field in `MemberSnapshot`. Assignments of Kafka Streams are not filtered.

**Test:** `OutdatedRangeCountTest.withholdsAssignedRangeThatRecreatedTopicLacks` failed without the fix. `returnsWithheldRangeOnceItIsAdded` covers the handover.
