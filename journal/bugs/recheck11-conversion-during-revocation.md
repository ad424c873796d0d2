# A conversion during a cooperative revocation gave partitions two owners

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** A KIP-848 member joined while a Java `CooperativeStickyAssignor` member was in `onPartitionsRevoked`. In 3 of 3 groups it read some of those partitions at once,
and the first member's commit then moved their offsets back.

**Cause:** After the first phase of a cooperative rebalance the group is stable, and the partitions that are being revoked are in no assignment. The conversion to the consumer type
takes the assignments as the ownership. [Another cause](client6-conversion-two-owners.md) had the same symptom.

**Fix:** `ClassicMembership.checkConvertible` refuses the join retryably while a member's subscription owns a partition that no assignment has. The member's next join ends that state.

**Failed attempts:** None was built. Comparing each subscription with only its own assignment was rejected: an eager member that reports its former partitions does not join again,
so it would block the conversion after any move.

**Cost:** The first native or KIP-848 member waits for the revocation and the second phase. A classic client that reports an unassigned partition as owned and does not join again
would delay it until the next rebalance.

**Test:** `GroupConversionTest.delaysConversionUntilCooperativeRevocationHasEnded` failed without the fix. In the original reproduction, 0 of 3 groups have two owners.
