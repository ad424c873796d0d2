# A pattern consumer ignored a returned shard for 5 minutes

**Status:** fixed for Java consumers

**Found by:** the model-run client check.

**Symptom:** After an outage of 20 s, a classic Java pattern consumer read nothing of the affected topic for 282 s.

**Cause:** A listing named an unavailable shard's topics only if the same broker had listed them before, and never their partitions. The topic left the
subscription, and nothing made the client refresh its metadata.

**Fix:** For a Java client other than a default admin client, `ReplicaListing` reads the topics and routes from a remaining replica. Each gets an entry with the error and
one with its routes, as in a request by name, so it stays subscribed.

If no replica has a topic, `CoordinatorListing` asks every broker which topics of the shard its groups and group copies know. These are listed without leaders.
A topic that no group knows still leaves a subscription. `IncompleteListings` probes the shard every second, and closes the connection once the shard is
available. A disconnect makes the client refresh its metadata.

**Failed attempts:** None was built. Repeating the broker's last listing would keep the topic only at brokers that have listed it. A consumer asks any of its brokers,
and would rebalance whenever their listings differ. The coordinators give every broker the same answer.

**Cost:** Such a listing can have a deleted topic or old routes, and takes 0.5 s longer if a replica hangs. `ShardRequest` has one more optional field. Without a replica, each listing sends `LIST_GROUP_TOPICS` to every live broker. A replica that has
restarted during the outage knows only the topics of its snapshot. A Java admin client with its own client id is also disconnected once after an incomplete listing.

**Test:** `ShardOutageClientsTest.listsRoutesOfUnavailableTopicForJavaConsumer` failed without the fix. The original reproduction resumes at once.
`PatternOutageTest.keepsTopicInPatternIfNoReplicaAnswers` failed without the coordinators' listing. `closesConnectionWithIncompleteListingWhenShardReturns` failed without the disconnect.
