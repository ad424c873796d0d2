# A Java group ignores added ranges after a static member restarted as classic

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** After the last KIP-848 member, a static one, restarted as a classic member, 5 of 5 groups left added ranges unread for 340 s, until another member joined.
With `auto.offset.reset=latest`, they skipped 1,700 records of an added range. Without the conversion, reading began after 6 s.
Beside a member with 20 s per poll, the replacement also read ranges that this member had not yet revoked.

**Cause:** This conversion starts no rebalance. It takes the target assignments as owned, and its leader has never computed an assignment.
A dynamic Java leader is told of an added range only by a closed connection, and joins for new metadata only if it computed the last assignment.

**Fix:** `GroupStateMachine` starts a rebalance after this conversion too, by reserving a member id and removing it. The members keep their epochs until they join, so their last commits succeed.

**Failed attempts:** None was built. Reloading the group's record with a placeholder member, as for a snapshot, would drop each member's other assignors.
Removing the KIP-848 member before the join would also remove it if the join were then refused.

**Cost:** One rebalance per such restart.

**Test:** `ConversionRebalanceTest.rebalancesForAddedRangeAfterStaticMemberRestartedAsClassic` and `withholdsUnrevokedRangesFromStaticMemberThatRestartedAsClassic` failed without the fix.
In the original reproductions, 10 of 10 groups read the added ranges within 11 s, and 0 of 4 repeat records.
