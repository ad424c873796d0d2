# Kafka clients get outdated or misleading topic data in a shard outage

**Status in 0.3:** open for the old partition count; fixed for consumers from librdkafka 2.11

**Status in 0.4:** A limit (W14 of [the known losses](../known-losses.md)).

**Status in 0.5:** Still a limit, for the reason below, and nothing new was built for it. Every stale entry follows one with the retryable error. A restarted replica
[no longer falls back to its snapshot](client-full-restart-rebalances-classic-java.md). Refusing without routes would make Java and librdkafka groups rebalance, and `latest` members skip records.

**Found by:** the project's own journal.

**Symptom:** A replica that missed the last commits can supply an old partition count, or a deleted topic, as routes. A new librdkafka consumer whose
only topic is affected reports it as unknown.

**Cause:** Without a quorum, no replica can know that it is current. librdkafka does not cache a topic with `LEADER_NOT_AVAILABLE`, and calls such a
topic unknown.

**Fix:** A consumer of 2.11 or later [gets routes](core5-librdkafka-refresh-stops-appends.md) while a replica answers. None for the partition count. The routes of a deleted topic now yield no record: see
[topic-isolated-broker-serves-deleted-records](topic-isolated-broker-serves-deleted-records.md).

**Failed attempts:** Without the routes, clients stop their healthy topics.
[kafka-shard-outages.md](../kafka-shard-outages.md) has the argument and the options.

In the test, the remaining replica receives the same messages as if the other voters had lost power before the change. Any rule that withholds the old
count therefore withholds the routes after every power loss of a majority.

Making an increase wait for every voter would keep all replicas current, but one failed voter would then block it, and a broker's cached routes could still
be old. Gossiping the change before its acknowledgement only shortens the interval: a broker that is cut off with the lagging replica learns nothing.

Routes with an error on each partition were built for earlier librdkafka consumers. They ended the false report in 2.0.2, and were removed: a consumer's `list_topics` sends the
same request, and `KafkaFailoverTest` requires the topic's error there.

**Cost:** None.

**Test:** `StaleRouteHintTest.givesNoOutdatedPartitionCountFromLaggingReplica` is expected to fail. `givesMarkedRoutesToLibrdkafkaConsumerOfOneTopic` is too, for earlier consumers.
On real brokers, six of six new consumers of librdkafka 2.14.1 reported the topic as unknown before the fix, and none after.
