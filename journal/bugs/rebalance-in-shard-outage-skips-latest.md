# A rebalance in a shard outage made `latest` members skip the outage

**Status:** fixed for the joins and leaves of other members; open if the owner joins again by itself, or a healthy range would skip instead

**Found by:** the model-run check of [start positions](../start-positions.md#what-remains-in-an-outage).

**Symptom:** A second member joined during the outage. Eager librdkafka, kafka-python and aiokafka members then skipped 100 of 100 records of a partition without a commit. On Kafka, staying members keep their positions while the offsets are unavailable.

**Cause:** The owner dropped its position in the rebalance, and could apply `latest` only once the shard had returned.

**Fix:** `RebalanceDeferral` keeps the rebalance from the members while one of them owns such a range. The state machine starts it as usual, so the stored group and a successor need nothing new. Heartbeats succeed, and each restarts the rebalance timeout.
A heartbeat in a rebalance first waits for a lookup of the topics at risk, because the periodic one finds an outage up to 7 s late. A KIP-848 join no longer forces the rebalance either.

Two cases remain. An owner that joins by itself, as for a new subscription, has dropped its position before the broker hears of it. And if a healthy range has neither an owner nor a position, its next owner would skip the outage
instead, so one of the two ranges must skip, and G4 decides for the healthy one.

**Failed attempts:** All on paper:

| Option | Why not |
|---|---|
| Answer "no offset" during the outage from the coordinator's session | A coordinator that reaches the shard and not this one receives the same messages here, and may have committed. The member would then commit past a gap. |
| Store the range's end at the rebalance as its start | An `earliest` member without a commit sends the same requests, and would skip its history. |
| Refuse joins and leaves | A session's expiry cannot be refused, and a group whose only member restarts would stop for nothing. |

**Cost:** In such a group, a new member waited for the end of the outage, and so did the committed healthy ranges of a member that had left. [A later fix](deferral-stalls-healthy-topics.md) narrows that.

**Test:** `ShardOutageClientsTest.defersRebalanceForNewMemberWhileOwnerHasUnknownPosition`, `defersRebalanceAfterLeaveUnlessHealthyRangeLacksOwnerAndOffset` and `rebalancesForNewMemberOnceOwnerOfUnknownPositionHasLeft` failed without the fix.
`keepsPositionInUncommittedRangeWithEarlierRecordAcrossRebalanceDuringOutage`, whose owner joins by itself, is still expected to fail.
On five real brokers, eager and cooperative librdkafka 2.0.2 and kafka-python 2.0.2 skipped none of 100 records after a second member had joined, in two runs.
