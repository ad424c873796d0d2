# A static cooperative member that restarts during a revocation leaves ranges unread

**Status:** fixed.

**Found by:** a model-run random test of member restarts, during the fixes of the conversions.

**Symptom:** In 4 of 4 classic librdkafka groups, ranges stayed unread for the 28 s observed, without an error.

**Cause:** After the first phase of a cooperative rebalance, the revoked ranges are in no assignment, and their former owner starts the second phase.
The library gives its replacement the old assignment without a rebalance.

**Fix:** `ClassicMembership.joinGroup` starts a rebalance if a static member is replaced while a revocation is pending.

**Failed attempts:** None.

**Cost:** Each start of a static classic member parses the group's subscriptions and assignments.

**Test:** `ConversionRebalanceTest.rebalancesWhenStaticMemberRestartsAsClassicDuringItsRevocation` failed without the fix. In the reproduction, 4 of 4 groups read all ranges within 4 s.
