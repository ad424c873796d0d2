# A decommission never returned after an I/O error on the Raft journal

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** The command waited for 8 shard replicas that no shard listed. `broker status` showed a healthy, ready broker.

**Cause:** The error stops all replicas, which then never learn of their removal. The status counted them, and its health and readiness covered only
the segment stores.

**Fix:** After that error, the status counts a replica only while the shard map lists the broker as a voter. It reports `FAILED`, and the broker is
not ready.

**Failed attempts:** None.

**Cost:** None.

**Test:** `BlockedDecommissionTest.removesBrokerWhoseRaftJournalHasFailed` failed without the fix and passes with it. The original reproduction
passes.
