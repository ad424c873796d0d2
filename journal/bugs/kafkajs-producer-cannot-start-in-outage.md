# A new KafkaJS producer cannot start in a shard outage

**Status:** fixed for healthy topics. Open for a producer whose only topic is affected.

**Found by:** the model-run check of the follow-up fixes.

**Symptom:** While one shard had no quorum, 10 of 10 new idempotent producers failed to connect, also for healthy topics (B4, ISO-3). Without idempotence, a new producer of one affected topic
got `LEADER_NOT_AVAILABLE` (ISO-2).

**Cause:** KafkaJS discards any Metadata response with an error. Before it requests a producer id, it lists all topics, and that listing had `<unavailable-shard-N>`
with an error. A request for one affected topic had an error too. A leader that had never looked the name up could not resolve it for a Produce request.

**Fix:** KafkaJS sends ApiVersions only on its first connection, and the first Metadata request there only fills its cache. `listTopics` and a pattern use the
response to a second request. The first listing therefore has no retriable error. It keeps the marker's name, omits the affected topics, and lists the dead brokers too.

A leader without a cached id takes that of a route hint for KafkaJS batches.

**Failed attempts:** The first request for one topic got the last known routes without an error, and that was undone. KafkaJS
[omits the records of a partition that those routes lack](kafkajs-omits-partition-of-outdated-routes.md), so an error became a silent loss. Its `acks=0` sends also succeeded, and were dropped.

With routes but without the id of a hint, sends failed with `BROKER_NOT_AVAILABLE` after 10 to 22 s. These were rejected from KafkaJS's source:

- Listing only live brokers: if each answers the second listing with an error, KafkaJS throws a `TypeError`. It retries after a connection error.
- Affected topics without an error or partitions: the admin client would take them from its cache as topics without partitions.
- Routes without an error for later requests: a refresh after a failed send would succeed, and the retry [can omit records](kafka-kafkajs-send-loses-records.md).
- Routes for a request that forbids creation: it equals the admin client's lookup.

**Cost:** A new idempotent producer of several topics can use an old partition count, as a running one does ([K8](k08-topics-in-shard-outage.md)).
A new client's listing or pattern can fail with a connection error instead of `LEADER_NOT_AVAILABLE`, or with a `TypeError` if it reaches all brokers
and none reaches the shard. Its retries can take over 40 s instead of about 25 s.

**Test:** In `StaleRouteHintTest`, `givesKafkaJsProducerListingWithoutError` and `appendsKafkaJsBatchesInOrderAtLeaderWithoutCachedId` fail without the fix.
`reportsErrorWithOutdatedPartitionCountToNewKafkaJsProducer` fails with the undone attempt. `givesRoutesToNewKafkaJsProducerOfOneTopic` is expected to fail.
On real brokers, listings and patterns still failed, and a pattern with more retries subscribed after the outage.
