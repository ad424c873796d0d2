# Restoring a lost voter deleted acknowledged records

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** With one voter restored, one empty and one that had missed a few seconds, the shard resumed under a healthy status. It deleted 200 of 200 records, and acknowledged their offsets again. The documents advised this.

**Cause:** A restored voter counted like a restarted one, and all voters that are not lost are a quorum. `--restored` marked only the segment stores. A segment's fence quorum and the recovery's count of missing disks had the same gap.

**Fix:** The Raft hard state records the restore until the member has rejoined, and the member is `INCOMPLETE` meanwhile. A copy that the stores detect by themselves counts too,
unless it [looks like a move](core-two-moved-directories-stop-shards.md). A process that started with `--restored` answers fences of its predecessor's segments as damaged, and a recovery counts its directory as missing.

**Not chosen:** Counting every detected copy as incomplete stops each cluster that is moved as a whole. An exception in the quorum rule for "all replies are copies" is not monotonic: once the leader has rejoined,
the other two would be a majority of copies again. Each member therefore decides the exception for itself, durably, before it votes.

**Cost:** A shard whose voters are all started with `--restored`, or of which half or more are copied or lost while one cannot answer, needs `shard recover`. The move of a whole cluster takes one more election round.

**Changed test:** The simulator modelled the mounting of a volume as a copy of its files. It now keeps their fingerprints, as a real mount does.

**Test:** `RestoredVoterTest`.
