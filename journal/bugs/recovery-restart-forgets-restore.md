# A restart of a restored broker let a segment be sealed without acknowledged records

**Status:** fixed

**Found by:** the model-run check of the recovery fixes.

**Symptom:** One replica lagged, one was lost, and the third was restored and then restarted without `--restored`. The segment was sealed cleanly without 10 acknowledged records, and their offsets were reused.

**Cause:** Outside Raft, the restore was a flag of one process. The next one answered fences as merely restarted, and a shard recovery no longer counted it as missing.

**Fix:** The file `restore-history` lists the incarnations since the last restore. Fence responses carry the list, and the replica counts as lost for a segment that names any other incarnation. A recovery counts a directory with that file as missing.

**Not chosen:** A permanent flag would count the replica as lost for later segments too, so two brokers that were ever restored would block their ranges at each restart of the cluster.
Clearing a flag after an audit needs a proof that no earlier segment is active in any shard, including one that is later recovered from a backup.

**Cost:** A restored directory counts as missing in every later recovery, like a lost one. One more small write per start of such a broker.

**Test:** `RestoredVoterTest.sealsNoSegmentCleanlyByRestoredAndShorterReplica`, `countsRestoredNonVoterAsMissingAfterRestart`.
