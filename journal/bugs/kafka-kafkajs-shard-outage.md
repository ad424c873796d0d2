# A shard outage stops a KafkaJS group's healthy topics

**Status:** fixed for the default `allowAutoTopicCreation`; open if it is false.

**Found by:** the model-run kafka check.

**Symptom:** A KafkaJS 2.2.4 group with one affected topic receives nothing until the outage ends. Its consumer restarts in a loop with "There is no leader for
this topic-partition".

**Cause:** The coordinator forces a rebalance to withhold the topic. The KafkaJS leader needs metadata for that, and fails a whole response in which any topic
has an error. The affected topic has `LEADER_NOT_AVAILABLE` throughout the outage.

**Fix:** A request of an unrecognized library that names several topics and permits their creation is no admin lookup. `HintPolicy` gives it the last known
routes without any error.

**Failed attempts:** Routes with `LEADER_NOT_AVAILABLE` on a partition whose leader was down: KafkaJS discards that response too.

For `allowAutoTopicCreation: false`, no Metadata response is right. The leader refreshes through a random connected broker, and a restarted consumer through a new
connection. There, its request is the connection's first, has no ApiVersions before it, and equals the one whose response `admin.fetchTopicMetadata` returns to its caller.
The consumer needs a response without an error, which would give that caller possibly outdated routes, or no partitions, as a current answer.

**Cost:** Such a client can get the outdated routes of [K8](k08-topics-in-shard-outage.md). A KafkaJS consumer with `allowAutoTopicCreation: false` sends the
same request as its admin client, gets the error, and still stops until the outage ends.

**Test:** `ShardOutageClientsTest.requiresNoRebalanceThatKafkaJsCannotComplete` and `reportsNoPartitionErrorToKafkaJsIfRangeHasNoLeader`. A KafkaJS 2.2.4 group
received 298 of 298 records of its healthy topic.
`requiresNoRebalanceThatKafkaJsWithoutAutoCreationCannotComplete` is expected to fail.
