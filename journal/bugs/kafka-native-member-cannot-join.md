# A native member cannot join a cooperative-sticky librdkafka group

**Status:** fixed

**Found by:** the model-run kafka check.

**Symptom:** The native member fails with `UNKNOWN_GROUP: Cannot upgrade classic group ... because an unsupported custom assignor is in use`. With the range
assignor, it joins.

**Cause:** A native join converts the classic group, and Kafka's library refuses that if an assignment has user data. `GroupStateMachine` passes the exception
on, and `GroupErrors` maps it to `UNKNOWN_GROUP`.

**Fix:** The user data of the `sticky` and `cooperative-sticky` assignors is only a hint for the next leader, and a converted group has none. Before a conversion,
`StickyAssignments` removes it from the group's record, from which the stable group is reloaded. During a rebalance, the join gets a retryable refusal.

**Failed attempts:** None was built. Removing the user data at each sync would have changed groups that are never converted.

**Cost:** None. As on Kafka, the user data of any other assignor, such as that of Kafka Streams, still prevents a conversion.

**Test:** `ClassicCompatibilityTest.admitsNativeMemberToCooperativeStickyGroup` failed without the fix. A native member joined and left three members of librdkafka
2.0.2 and 2.14.1, and the group delivered all 3,030 records.
