# A restarted coordinator preferred its file to the successor's copy

**Status:** fixed.

**Found by:** the model-run check of the group fixes, by reading; then shown in the simulator.

**Symptom:** After a shard outage and a quick restart of the coordinator, a static or KIP-848 member had no position in an uncommitted range, and could skip records.

**Cause:** A copy from `groups.hints` has only topic ids. It yielded only to a copy with members, which those groups never have.

**Fix:** It yields to any copy that has more.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ShardOutageClientsTest.keepsPositionOfStaticMemberAfterQuickRestartOfCoordinator` fails without the fix.
