# A native member cannot join a cooperative-sticky librdkafka group

**Status:** open.

**Found by:** the model-run kafka check.

**Symptom:** The native member fails with `UNKNOWN_GROUP: Cannot upgrade classic group ... because an unsupported custom assignor is in use`. With the range
assignor, it joins.

**Cause:** A native join converts the classic group, and Kafka's library refuses that if an assignment has user data. `GroupStateMachine` passes the exception
on, and `GroupErrors` maps it to `UNKNOWN_GROUP`.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ClassicCompatibilityTest.admitsNativeMemberToCooperativeStickyGroup` is marked as expected to fail. It gets the same error.
