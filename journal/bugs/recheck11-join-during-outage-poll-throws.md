# A Java KIP-848 member that joins during a shard outage throws from poll

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** A group reads a healthy topic, and an affected one that has a range without a commit. In 3 of 3 groups, `poll` of a member that joined during the outage threw
`TimeoutException` 60 s later. An application that catches it misses no record. Groups with a commit in every range are not affected.

**Cause:** `TrackedTopic.defersRevocation` keeps such a topic assignable, so that its owners keep their positions. The assignor therefore gives its ranges to the new member.
That member's OffsetFetch is refused and the topic is revoked, but the client retries the fetch until `default.api.timeout.ms`.

**Fix:** `PinningAssignor` leaves such a topic's ranges with their owners, and gives them to nobody else. The end of the deferral, or a handover, causes a new assignment.

**Failed attempts:** Marking the ranges with a rack raised the group's epoch at the start of each outage, which an existing test refused. Revoking the topic at each join would make every owner lose its position.

**Cost:** One library config object per group. A join before the first failed lookup of the outage is not covered.

**Test:** `ShardOutageClientsTest.assignsNoUnavailableRangeToKip848MemberThatJoinsDuringOutage` failed without the fix.
