# A KIP-848 join just after a conversion to the classic type gave partitions two owners

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** Beside a cooperative Java member with 3 s per poll, a KIP-848 member left after 1 s and another joined. In 10 of 10 groups both members read two partitions for about 12 s.
In 7, an accepted commit moved offsets back.

**Cause:** The conversion to the classic type stores each member's target assignment, not what it owns. `prepareConversion` permitted the next conversion in `COMPLETING_REBALANCE`,
which took those targets as the ownership. The classic member used to be fenced before that, so [keeping its epoch](recheck11-downgrade-stalls-classic-members.md) exposed the bug.

**Fix:** A conversion is refused retryably in both phases of a classic rebalance.

**Failed attempts:** None.

**Cost:** The first native or KIP-848 member also waits for the leader's SyncGroup.

**Test:** `GroupConversionTest.delaysConversionUntilRebalanceAfterConversionToClassicTypeHasEnded` failed without the fix. In the original reproduction, 0 of 5 groups have two owners.
