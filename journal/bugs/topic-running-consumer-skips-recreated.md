# Running Kafka consumers skipped the first records of a recreated topic

**Status in 0.3:** fixed, except for the case under Cost

**Status in 0.4:** Shared with Kafka (W1 of [the known losses](../known-losses.md)).

**Found by:** the model-run topic check.

**Symptom:** Consumers at offset 20 continued at offset 20 of the new topic: librdkafka 2.0.2, Java without an epoch in its position, and sometimes
KIP-848 members with `client.rack`.

**Cause:** Clients keep positions by name, and only one with a leader epoch is validated. Fetch also ignored the epoch of the client's route, so a
fetch could overtake that validation.

**Fix:** The broker remembers each connection's positions. When their topic is deleted, a position without an epoch gets `OFFSET_OUT_OF_RANGE` once,
and the client applies `auto.offset.reset`. A delete first looks like a failover, so the broker asks the shard before it sends such a client away. A
fetch with a deleted topic's epoch gets `FENCED_LEADER_EPOCH`. ListOffsets and OffsetForLeaderEpoch already confirm their topic. Commits, and group
members that were not fetching, are covered by [the coordinator](kafka-commit-lands-in-recreated-topic.md).

**Failed attempts:** A reset for every client was rejected: with `auto.offset.reset=latest`, Java would skip records that its validation now reads.

**Cost:** One shard read, of at most 250 ms, before such a client is told of a leader change. Not covered: a manually assigned consumer without epochs
that fetches nothing from the old leader's connection after the delete. Its request equals a valid seek.
No broker can serve that seek and refuse the old position while a new topic starts at offset 0. Apache Kafka 4.4.0 has the same failure, even on the old connection:
a kafka-python 2.0.2 consumer that had read four records, and was paused during the recreation, got only offsets 4 to 7 of the new topic's eight.

**Test:** `StaleReadTest.resetsPositionWithoutEpochWhenTopicIsDeletedDuringFetch`, `resetsPausedPositionOnceAfterRecreation` and
`fencesFetchWithEpochOfDeletedTopic` failed without the fix. The original reproduction passes,
also with manual assignment. `resetsPositionWithoutEpochOnNewConnection` shows the remaining case, and is expected to fail.
