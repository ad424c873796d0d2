# A shard without a quorum trusts copies that no audit has confirmed

**Status:** open

**Found by:** the model-run check of the disk fixes, by reading. The simulator confirms it; it was not tried on real processes.

**Symptom:** All brokers restart, one of them on an empty mount point. Every other listed copy of a segment is missing, as after a restore, and no audit has reported that.
The volume with the last copy is excluded after `disk.replacement.delay`.

**Cause:** `ShardLogInspector` takes the complete replicas from the Raft log. An audit needs the shard's quorum, which in turn waits for the exclusion.

**Fix:** None yet. The other replicas must confirm from their stores that they hold the segments that the newest log lists, which needs a new, paged peer request.

**Failed attempts:** No code was tried. After a power loss every broker is unaudited in such a shard, so distrusting them all would need an operator for each failed disk.

**Cost:** None.

**Test:** `UnverifiedCopyTest.keepsVolumeWhoseOtherCopiesAreUnauditedInShardWithoutQuorum` is expected to fail.
