# K27: a shard outage delays other topics

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** Three paused voters can stop ranges of other shards until they return. A thread that also sends to an affected topic blocks in the native `send`
for about 5 s, and in Kafka's until those records expire.

**Cause:** Shards and segments share brokers, and a segment that loses its leader and a follower waits for one of them. Placement does not avoid such overlaps.
The native producer refuses a topic only after 5 s without an acknowledgement, and Kafka's producers have one buffer for all topics.

**Fix:** None yet. The native wait is kept: a producer cannot tell the first seconds of an outage from a failover, in which a refusal would fail records that a short wait delivers.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `SharedBrokerOutageTest.appendsToTopicsOfOtherShardsWhileThreeVotersArePaused` is marked as expected to fail. It shows the stopped ranges. The blocked
`send` has no such test: it needs application threads, which the simulator does not run.
