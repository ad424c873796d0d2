# A pattern consumer ignored a returned shard for 5 minutes

**Status:** fixed for Java consumers, while a replica of the shard answers

**Found by:** the model-run client check.

**Symptom:** After an outage of 20 s, a classic Java pattern consumer read nothing of the affected topic for 282 s.

**Cause:** A listing named an unavailable shard's topics only if the same broker had listed them before, and never their partitions. The topic left the
subscription, and nothing made the client refresh its metadata.

**Fix:** For a Java client other than a default admin client, `ReplicaListing` reads the topics and routes from a remaining replica. Each gets an entry with the error and
one with its routes, as in a request by name, so it stays subscribed.

**Failed attempts:** None.

**Cost:** Such a listing can have a deleted topic or old routes, and takes 0.5 s longer if a replica hangs. `ShardRequest` has one more optional field. A replica that has
restarted during the outage knows only the topics of its snapshot.

**Test:** `ShardOutageClientsTest.listsRoutesOfUnavailableTopicForJavaConsumer` failed without the fix. The original reproduction resumes at once.
`PatternOutageTest.keepsTopicInPatternIfNoReplicaAnswers` is expected to fail.
