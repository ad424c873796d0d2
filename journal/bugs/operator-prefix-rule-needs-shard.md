# With a prefix rule, a Java producer cannot append on a new connection in a shard outage

**Status:** fixed

**Found by:** the model-run operator check, on a secured cluster with four data loops.

**Symptom:** After a reconnect or restart, Kafka's Java producer got `NOT_LEADER_OR_FOLLOWER` from the leader of an active segment. With `topic *` instead of `topic payments.*`, it appended.

**Cause:** The request has only the topic's id, and `TopicDirectory.isKnownAllowed` needs its name. Each loop has its own `TopicNameCache`, which only the shard can fill,
and the new connection can be on another loop.

**Fix:** The caches of all loops and both protocols share `SharedTopicNames`. A loop ignores a shared name while its own requests wait for that topic, so that they keep their order.
Sharing does not help if the earlier writers needed no name, so a failed lookup also makes `TopicNameScanner` search the active segments, and the client's retry finds the name.

**Cost:** Up to 8 MiB of heap. While lookups of unknown ids fail, each data loop scans its active segments up to twice per second.

**Test:** `AccessControlTest`: `usesNameFromAnotherLoop`, `ignoresSharedNameWhileRequestsWait` and `requestsLocalNameAfterFailedLookup`.
