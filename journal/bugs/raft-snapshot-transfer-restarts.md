# A snapshot transfer restarts forever while memory is low

**Status:** fixed for links that are faster than the shard's writes.

**Symptom:** A follower did not catch up until the writes slowed down: 9 MB over a link of 2 MB/s.

**Cause:** A leader kept its log only back to the previous snapshot, and low memory compacts five times as often. The second compaction made the snapshot in transfer useless.

**Fix:** The leader keeps the entries that a reachable member needs while they are smaller than a snapshot. It releases each chunk that the follower has received, which offsets that memory.

**Cost:** A follower that restarts during a transfer needs a newly encoded snapshot. The heap was not measured on a real broker.

**Test:** `LogReplicationTest.completesSnapshotTransferThatOutlastsSeveralCompactions` installs no snapshot with the old limit.
