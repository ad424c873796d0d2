# A static member that restarts with KIP-848 during a rebalance stops its group

**Status:** open.

**Found by:** the model-run client check.

**Symptom:** With a session timeout of 90 s, a Java and a librdkafka group read nothing for 86 s. They resumed within 1 s if the member restarted as a classic one, or without a rebalance.

**Cause:** The rebalance waits for the member's former id, and `prepareConversion` refuses its replacement until the rebalance has ended.

**Proposed fix:** Before such a refusal, remove the classic member that has the request's instance id. With that change, both groups resumed within 1 s.

**Test:** `ConversionRebalanceTest.completesJoinsWhenStaticMemberRestartsAsKip848DuringRebalance` is expected to fail.
