# A shard without a quorum trusts copies that no audit has confirmed

**Status:** fixed

**Found by:** the model-run check of the disk fixes, by reading. The simulator confirms it; it was not tried on real processes.

**Symptom:** All brokers restart, one of them on an empty mount point. Every other listed copy of a segment is missing, as after a restore, and no audit has reported that.
The volume with the last copy is excluded after `disk.replacement.delay`.

**Cause:** `ShardLogInspector` takes the complete replicas from the Raft log. An audit needs the shard's quorum, which in turn waits for the exclusion.

**Fix:** After its replay, a voter asks the other listed replicas, in pages, whether their stores have each sealed segment of the volume up to its end (`CopyVerifier`).
One segment without a confirmed copy blocks the exclusion. Active segments are not covered: an absent replica looks like one that never got a batch.

**Failed attempts:** No code was tried. After a power loss every broker is unaudited in such a shard, so distrusting them all would need an operator for each failed disk.

**Cost:** One new peer request per 2,048 segments, voter and poll. A voter keeps the ids of the volume's segments in memory. If an inspection takes over 1 s, confirmations
of processes that still run are reused for 30 s, so that its repetition ends in time. A copy on a broker of 0.2 or 0.1 counts as unconfirmed.

**Test:** `UnverifiedCopyTest.keepsVolumeWhoseOtherCopiesAreUnauditedInShardWithoutQuorum` fails without the fix.
