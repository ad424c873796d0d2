# `shard recover` applies an offset reset that never committed

**Status:** fixed.

**Found by:** the model-run check of the fixes. A reset from 10 to 100 failed at a leader that was cut off. After a recovery from that leader, the group resumed at 100 and skipped 80 records per range.

**Cause:** `UnprovenCommands` applied every commit of offsets, on the assumption that its sender had processed the records. That holds only for members.

**Fix:** A command counts as a member's only if the group has members both before it and in it. Of any other, the recovery applies only the offsets that do not exceed a stored one. So an unproven reset
backwards still applies. The commands and their ordinary replay are unchanged.

**Cost:** A commit of a consumer without membership looks like a reset. If it is unproven, it is omitted, as if the survivor had not received it. So is a forward reset that had committed without proof.

**Test:** `DeposedLeaderRecoveryTest.raisesOffsetOnlyForUncommittedCommitOfMember` failed without the fix.
