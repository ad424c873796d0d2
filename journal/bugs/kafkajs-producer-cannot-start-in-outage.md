# A new KafkaJS producer cannot start in a shard outage

**Status:** fixed for healthy topics and for idempotent producers. Open for a producer without idempotence whose only topic is affected, if it has
`allowAutoTopicCreation: false` or a partition has no leader.

**Found by:** the model-run check of the follow-up fixes.

**Symptom:** While one shard had no quorum, 10 of 10 new idempotent producers failed to connect, also for healthy topics (B4, ISO-3). Without idempotence, a new producer of one affected topic
got `LEADER_NOT_AVAILABLE` (ISO-2).

**Cause:** KafkaJS discards any Metadata response with an error. Before it requests a producer id, it lists all topics, and that listing had `<unavailable-shard-N>`
with an error. A request for one affected topic had an error too. A leader that had never looked the name up could not resolve it for a Produce request.

**Fix:** KafkaJS sends ApiVersions only on its first connection, and the first Metadata request there only fills its cache. `listTopics` and a pattern use the
response to a second request. The first listing therefore has no retriable error. It keeps the marker's name, omits the affected topics, and lists the dead brokers too.

The first request for named topics gets the last known routes without an error, if it follows InitProducerId, or if it follows that handshake, permits creation and each
partition has a leader. A leader without a cached id takes that of a route hint for KafkaJS batches.

**Failed attempts:** With the routes alone, sends failed with `BROKER_NOT_AVAILABLE` after 10 to 22 s, because the leader lacked the id. These were rejected from KafkaJS's source:

- Listing only live brokers: if each answers the second listing with an error, KafkaJS throws a `TypeError`. It retries after a connection error.
- Affected topics without an error or partitions: the admin client would take them from its cache as topics without partitions.
- Routes without an error for later requests: a refresh after a failed send would succeed, and the retry [can omit records](kafka-kafkajs-send-loses-records.md).
- The leader id -1 for a client that may be a consumer: it [keeps that id after the outage](kafkajs-member-keeps-missing-leader.md).
- Routes for a request that forbids creation: it equals the admin client's lookup.

**Cost:** These producers can use an old partition count, as others do ([K8](k08-topics-in-shard-outage.md)). Their sends fail from the next refresh, at most 5 minutes later,
until the outage ends. A new client's listing or pattern can fail with a connection error instead of `LEADER_NOT_AVAILABLE`, or with a `TypeError` if it reaches all brokers
and none reaches the shard. Its retries can take over 40 s instead of about 25 s.

**Test:** In `StaleRouteHintTest`, `givesKafkaJsProducerListingWithoutError`, `givesRoutesWithoutErrorOnlyToFirstRequestOfKafkaJsProducer`,
`givesPartitionWithoutLeaderOnlyToIdempotentKafkaJsProducer` and `appendsKafkaJsBatchesInOrderAtLeaderWithoutCachedId` fail without the fix.
`givesRoutesToKafkaJsProducerThatForbidsCreation` is expected to fail. With two of five real brokers killed, 7 of 8 kinds of new producer stored their records, against 2 of 8 before.
Listings and patterns still failed, and a pattern with more retries subscribed after the outage.
