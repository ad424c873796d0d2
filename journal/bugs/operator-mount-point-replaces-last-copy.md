# An empty mount point replaced the volume with the last copy

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** After a power loss, a broker on its mount point excluded its volume, and 57,000 of 60,000 records became unreadable.

**Cause:** The assessor counted unreadable segments only in shards that answered. After a restart of all voters, a shard waits for the very directory in question. A
directory that gossip still reported as alive also counted as a copy.

**Fix:** The other voters replay their whole logs into a temporary state (`ShardLogInspector`), and the newest log must show that no segment needs the directory. Shards
that answer name the directories with a sole copy. An `INCOMPLETE` voter, or a broker that has not finished its audit, also blocks the exclusion.

**Failed attempts:** None. Refusing whenever a shard has no quorum would need an operator for each disk that fails in a power loss.

**Cost:** One new peer request, and a second copy of one shard's state during a replay. During an upgrade, a voter of 0.2 or 0.1 blocks the exclusion until
`declare-lost`, and the old rule applies if no other running broker is upgraded.

**Test:** `LastCopyTest.emptyMountPointDoesNotReplaceVolume` fails without the fix. The original reproduction passes.
