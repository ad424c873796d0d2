# A shard outage stops the healthy topics of a stateful Kafka Streams job

**Status:** open

**Found by:** the model-run client check.

**Symptom:** If an input and a changelog or repartition topic are on unavailable shards, the job processes no topic until they return: for 38 s of a 45 s
outage. It loses nothing, and stays `RUNNING`. Release 0.2 has the same pause.

**Cause:** Withholding the input needs a rebalance. In it, the leader's stream thread repeats the description of its internal topics for 150 s.

**Fix:** None.

**Failed attempts:** [Deferring the rebalance](client5-outage-skips-uncommitted-partition.md) cut the pause to 19 s, but only postpones it to the job's next
commit. That commit cannot succeed: a final error makes Streams rebalance, and a retryable one blocks the thread for 60 s each time. Describing the topics from
route hints was not built. It would give admin clients stale answers, and the leader would next wait for the changelog's end offsets.

**Cost:** None.

**Test:** `ShardOutageClientsTest.requiresNoRebalanceThatStatefulStreamsJobCannotComplete` is expected to fail.
