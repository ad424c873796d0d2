# With a prefix rule, a Java producer cannot append on a new connection in a shard outage

**Status:** open

**Found by:** the model-run operator check, on a secured cluster with four data loops.

**Symptom:** After a reconnect or restart, Kafka's Java producer got `NOT_LEADER_OR_FOLLOWER` from the leader of an active segment. With `topic *` instead of `topic payments.*`, it appended.

**Cause:** The request has only the topic's id, and `TopicDirectory.isKnownAllowed` needs its name. Each loop has its own `TopicNameCache`, which only the shard can fill,
and the new connection can be on another loop.

**Test:** None; the simulator has no secured clusters.
