# A static member that restarts with KIP-848 during a rebalance stops its group

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** With a session timeout of 90 s, a Java and a librdkafka group read nothing for 86 s. They resumed within 1 s if the member restarted as a classic one, or without a rebalance.

**Cause:** The rebalance waits for the member's former id, and `prepareConversion` refuses its replacement until the rebalance has ended.

**Fix:** Whenever a conversion is refused retryably, the classic member with the join's instance id is removed. That also covers a member that stopped during its revocation.
An invalid join removes nobody, and the refusals that [prevent two owners](recheck12-reconversion-two-owners.md) are unchanged.

**Failed attempts:** None.

**Cost:** The replacement joins as a new member, so it may get other ranges.

**Test:** `ConversionRebalanceTest.completesJoinsWhenStaticMemberRestartsAsKip848DuringRebalance` and `convertsGroupWhenStaticMemberRestartsAsKip848DuringItsRevocation` failed without the fix.
In the original reproduction, both groups resume within 3 s.
