# A Java member's SyncGroup fails across a conversion

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** Beside a member with only `cooperative-sticky`, a Java member with the default assignors threw "Unexpected error from SyncGroup" from one `poll`. That happened in 4 of 4
conversions in each direction, and in none with equal assignors.

**Cause:** A classic group expects the name of its selected protocol, and a consumer group the member's first one. If the type changes between the JoinGroup response and the SyncGroup,
the library answers `INCONSISTENT_GROUP_PROTOCOL`.

**Fix:** The name is checked only in a classic group that is stable or awaits its leader's assignment. Every conversion to that type now starts a rebalance,
so a valid generation in those states comes from a classic JoinGroup response. Otherwise the response has the request's name.

**Failed attempts:** None. Omitting the check in every state also ended the errors, but would accept a name that the group never selected.

**Cost:** None.

**Test:** `ConversionRebalanceTest.acceptsSyncWithProtocolOfJoinResponseAfterConversion` and `acceptsSyncWithSelectedProtocolAfterConversionToConsumerType` failed without the fix.
In the original reproduction, 0 of 8 members throw.
