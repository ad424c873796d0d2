# A Java member's SyncGroup fails across a conversion

**Status:** open.

**Found by:** the model-run client check.

**Symptom:** Beside a member with only `cooperative-sticky`, a Java member with the default assignors threw "Unexpected error from SyncGroup" from one `poll`. That happened in 4 of 4
conversions in each direction, and in none with equal assignors.

**Cause:** A classic group expects the name of its selected protocol, and a consumer group the member's first one. If the type changes between the JoinGroup response and the SyncGroup,
the library answers `INCONSISTENT_GROUP_PROTOCOL`.

**Proposed fix:** Pass no protocol name to the library, and return the request's name in the response. With that change, 0 of 8 members threw.

**Test:** `ConversionRebalanceTest.acceptsSyncWithProtocolOfJoinResponseAfterConversion` is expected to fail.
