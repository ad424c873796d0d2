# A leader change makes a KafkaJS group join again and skip records

**Status in 0.3:** the skip is fixed for ranges without a segment when the group subscribed. It is open for a range with earlier records, and for a member that restarts itself because
a broker other than its coordinator stays down. The join remains.

**Status in 0.4:** Fixed for coordinator changes and KafkaJS; an ordinary rebalance is shared (W4 of [the known losses](../known-losses.md)).

**Found by:** the model-run client check.

**Symptom:** A KafkaJS 2.2.4 group with default settings missed 7 of 1,305 records when a broker was added, and 176 in a rolling restart.

**Cause:** KafkaJS answers `NOT_LEADER_OR_FOLLOWER` in a fetch by joining again, and then resolves `latest` for each partition without a commit. It does so on Kafka too,
but Seglog moves leaders by itself.

**Fix:** When a member joins a stable classic group again with the same topics, the coordinator marks the positions of the assigned empty ranges as lost, as
[after a crash](groups-coordinator-crash-skips-uncommitted-range.md). The rebalance for a new member marks nothing, so `auto.offset.reset=none` still fails at a first start.

**Failed attempts:** A prototype named the new leader as the preferred replica, as for sarama. No member joined again, but after a broker was added, both test groups stopped reading
one partition for the remaining 75 s. KafkaJS keeps a preferred replica for 5 minutes, fetches only from the brokers in its metadata, and refreshes that only after an error.

**Cost:** Such a join parses the group's assignments. Afterwards OffsetFetch can show an offset that nobody has committed, until the group is empty.

**Test:** `UncommittedPositionTest.keepsPositionOfMemberThatJoinsStableGroupAgain` failed without the fix, and the original reproduction with an added broker misses no record.
`keepsPositionInRangeWithEarlierRecordIfMemberJoinsAgain` is expected to fail.
