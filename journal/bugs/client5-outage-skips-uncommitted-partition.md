# A shard outage makes a running group member skip records

**Status in 0.3:** fixed for ranges without a segment when the group subscribed, and for librdkafka and Java members that do not rebalance during the outage; open for others

**Status in 0.4:** Fixed unless a member joins or leaves; then shared for a new owner, and a limit for an eager member (W3 of [the known losses](../known-losses.md)).

**Found by:** the model-run client check.

**Symptom:** A default librdkafka member that had not yet committed a partition skipped 239 of its 240 records, which were stored just after an outage.

**Cause:** The coordinator forced a rebalance to withhold the topic. The member lost its position, found no commit afterwards, and applied `auto.offset.reset=latest`.

**Fix:** While an unavailable topic has a range without a commit, heartbeats of those libraries start no rebalance. One is still forced once an offset fetch for the
shard is refused, because a new owner waits for all its offsets together, or when a KIP-848 member has to convert the group. A group with only Kafka's KIP-848
members keeps such a topic until a fetch or a commit of it is refused.

In an empty range, every reset policy gives the same position. `EmptyRanges` finds those ranges when a group with Kafka members opens the topic. Once the topic has been withheld, OffsetFetch
returns their start offsets in place of a missing commit. Copies and handovers include them.

**Failed attempts:** None was built for a range with earlier records in the remaining cases: other classic libraries, a refused commit of a Java or KIP-848 member, and a rebalance for another reason, which
skips records on Kafka too. The coordinator knows
neither a member's position nor its reset policy. The first offset would give a `latest` member the whole history, and the end at the time of the assignment would make an
`earliest` member skip it.

**Cost:** A librdkafka member keeps reading the active segments, and its commits to them fail for the whole outage. After a handover, each range counts as uncommitted
until its next commit. Opening a topic with an uncommitted range takes one shard read per idle range, one at a time. After an outage, a fetch can show an offset that nobody has committed.

**Test:** `ShardOutageClientsTest.leavesUncommittedRangeWithItsOwnerDuringOutage` and `leavesUncommittedRangeWithKip848OwnerUntilRequestIsRefused` failed without
the fix, and the original reproduction skips nothing. `keepsPositionInUncommittedRangeAcrossRebalanceDuringOutage` failed without `EmptyRanges`.
`keepsPositionInUncommittedRangeWithEarlierRecordAcrossRebalanceDuringOutage` is expected to fail.
