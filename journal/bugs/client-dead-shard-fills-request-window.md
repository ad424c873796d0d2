# Requests for a dead shard delayed a native client's other requests

**Status:** fixed, except for topics that share a bucket with the dead shard

**Found by:** a model-run reading of the code, as a lead. The simulator confirmed it.

**Symptom:** With 20,000 lookups pending for a dead shard, a lookup on a healthy shard and a description of the cluster took 5 s. With 4,000 they took under 1 s. Group heartbeats and commits used the same queue.

**Cause:** `ControlClient` had one FIFO queue and a window of 8,192 attempts. A broker holds an attempt for a dead shard for 2 s, and its retry rejoined the queue.

**Fix:** `AttemptWindow` splits metadata operations into 1,024 buckets by the topic's name hash, by which shards own topics too. While the window is full, each bucket can still run four attempts. Other requests have their own 8,192.

**Rejected on paper:** A lower priority for retries, because a producer repeats its lookups as new requests. An early refusal by the broker, because retries reach brokers that have not seen the outage yet.

**Cost:** The bound on running attempts rises from 8,192 to 20,480. While the window is full, only the requests of one bucket start in order.

**Limit:** The client does not know the shards' boundaries. Unless the shard count is a power of two, up to two buckets, or 0.2% of all names, span the dead shard and a healthy one, and still wait.

**Test:** `ShardIsolationTest.lookupsOfDeadShardDelayNoOtherRequest` failed without the fix. It was not run on real processes.
