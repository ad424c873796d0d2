# A group ignores added ranges after a static member restarted with KIP-848

**Status:** fixed.

**Found by:** a model-run random test of member restarts, during the fixes of the conversions.

**Symptom:** A topic grew, and a static Java member restarted with KIP-848 before the group had rebalanced. In 4 of 4 groups, ranges stayed unread for the 28 s observed.

**Cause:** The conversion takes the classic assignment as the target for the current metadata. A replacement changes no subscription, so the library computes no other target.

**Fix:** `GroupStateMachine` raises the group's epoch after such a conversion, so the next heartbeat computes a new target.

**Failed attempts:** None.

**Cost:** The remaining classic members join once more, as after any other conversion.

**Test:** `ConversionRebalanceTest.assignsOmittedRangeAfterStaticMemberRestartedAsKip848` failed without the fix. In the reproduction, 4 of 4 groups read all ranges within 4 s.
