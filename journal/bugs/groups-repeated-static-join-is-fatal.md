# A static KIP-848 member that repeated its join was refused for good

**Status:** fixed.

**Found by:** the model-run check of the group fixes.

**Symptom:** While connections were reset for 5 s, 3 of 60 starting static members of Java 4.4.0 and librdkafka 2.14 failed with `UNRELEASED_INSTANCE_ID`, which is fatal to a client.
A request timeout had the same effect.

**Cause:** A client repeats a join whose response is lost, with the same member id. Kafka's coordinator library refuses it, because the instance id has a member that has not left.

**Fix:** If that member is the sender, the join gets `COORDINATOR_LOAD_IN_PROGRESS` until the session of the first join expires.

**Failed attempts:** None was built. Replacing the member at once would let a delayed join reset a member that owns ranges.

**Cost:** The member waits for `group.session.timeout`, and its ranges are not read meanwhile.

**Test:** `LeaveAfterHandoverTest.admitsStaticMemberThatRepeatsItsJoin` failed without the fix.
