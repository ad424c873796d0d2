# A native consumer waits for a hung disk again at each segment

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** With one of three disks hung, a native consumer did not finish 50 MB in segments of 1 MiB within 60 s. librdkafka took 0.7 s.

**Cause:** `CatchUpReader.rankReplicas` ranks each segment's replicas without regard to earlier timeouts, which take 10 s each.
`LocalReplicaReader` queues reads on a disk that its broker reports as hung.

**Test:** `UnreadableReplicaTest.waitsForHungDiskAtMostOnce` is expected to fail.
