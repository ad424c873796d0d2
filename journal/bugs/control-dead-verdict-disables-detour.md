# A broker with a cut link to a shard's leader could not reach the shard

**Status:** fixed. The broker still lists the leader as dead until the link returns.

**Found by:** `CutLinkRepairTest`, with a shifted random stream.

**Symptom:** A range took no appends and served no reads for as long as one link was cut, although its leader could reach a voter. Status was healthy.

**Cause:** The range's leader had once marked the shard's leader as dead, and only a direct ping asks a member to refute that. `ForwardedLeaderRoute` required a live leader.

**Fix:** After 5 s in one liveness, only the voter's answer decides on the detour.

**Failed attempts:** None.

**Cost:** None.

**Test:** `CutLinkRepairTest.servesLookupsAfterIsolationIfLinkToShardLeaderStaysCut` failed without the fix.
