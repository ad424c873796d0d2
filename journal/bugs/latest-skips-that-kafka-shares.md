# `latest` and positions without an epoch skip records, as on Kafka

**Status:** fixed for added partitions; the other three cases have no fix in a broker

**Found by:** the project's own [comparison with Kafka](../known-losses.md).

**Symptom:** A `latest` group skipped what an added partition stored before the group's rebalance.

**Cause:** The range had no offset, and a stored start only if it was still empty at the coordinator's next lookup. Its first owner did not get even that.

**Fix:** A range that is added while the topic has Kafka readers gets the start 0. All its records follow the subscription, so that is right under both policies. The stored range count lets a successor do the same.

**Cost:** `auto.offset.reset=none` does not fail in such a range.

**Test:** `GroupTopicChangeTest.startsRangeThatIsAddedUnderReadersAtFirstRecord` failed without the fix.

## What remains

In each row, the brokers receive the same requests in both histories, and the right answers differ.

| Case | One history | The other | Test that is expected to fail |
|---|---|---|---|
| A rebalance before the first commit of a range with earlier records | A `latest` member needs the end at its first assignment. | An `earliest` member that has not committed needs the start. Its ListOffsets and Fetch [name no group](../start-positions.md#what-is-stored), and may be another client's. | `GroupTopicChangeTest.keepsLatestPositionAcrossRebalanceBeforeFirstCommit` |
| [librdkafka finds a created topic late](client6-librdkafka-created-topic-late.md) | The member had subscribed to it all along, but omitted it from its joins. It needs the first record. | The application subscribes to it only now, and `latest` means the end. | `GroupTopicChangeTest.tellsLibrdkafkaMemberOfCreatedTopicThatItOmits` |
| [A position without group or epoch in a recreated topic](topic-running-consumer-skips-recreated.md) | The fetch continues the deleted topic, and must be refused. | It is a seek in the new one. Release 0.3 refused some of those, which made `latest` skip instead. | `StaleReadTest.resetsPositionWithoutEpochInRecreatedTopic` |

Starting a recreated topic above its predecessor's last offset would separate the last pair, but every client and tool takes offset 0 as the start of a new topic.
