# A native consumer waits for a hung disk again at each segment

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** With one of three disks hung, a native consumer did not finish 50 MB in segments of 1 MiB within 60 s. librdkafka took 0.7 s.

**Cause:** `CatchUpReader.rankReplicas` ranks each segment's replicas without regard to earlier timeouts, which take 10 s each.
`LocalReplicaReader` queues reads on a disk that its broker reports as hung.

**Fix:** A consumer tries a broker last for 30 s after a read timeout, with the `TimeoutPenalties` that brokers use. A store also
[refuses reads that would wait for a hung one](core-slow-bad-sector-blocks-reads.md).

**Rejected:** Refusing every read while a group commit hangs. Reads may still work, and the replica may be the last one.

**Cost:** A consumer can still wait for one timeout per penalty period, and may read from another data center during it.

**Test:** `UnreadableReplicaTest.waitsForHungDiskAtMostOnce`. On real processes, the consumer finishes in 12.2 s.
