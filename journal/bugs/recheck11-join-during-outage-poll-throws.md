# A Java KIP-848 member that joins during a shard outage throws from poll

**Status:** open.

**Found by:** the model-run check of the fixes.

**Symptom:** A group reads a healthy topic, and an affected one that has a range without a commit. In 3 of 3 groups, `poll` of a member that joined during the outage threw
`TimeoutException` 60 s later. An application that catches it misses no record. Groups with a commit in every range are not affected.

**Cause:** `TrackedTopic.defersRevocation` keeps such a topic assignable, so that its owners keep their positions. The assignor therefore gives its ranges to the new member.
That member's OffsetFetch is refused and the topic is revoked, but the client retries the fetch until `default.api.timeout.ms`.

**Fix:** None. The assignor would have to keep the topic's ranges with their owners and give them to nobody else.

**Failed attempts:** None was built. Revoking the topic at each join would make every owner lose its position, and skip records with `auto.offset.reset=latest`.

**Test:** `ShardOutageClientsTest.assignsNoUnavailableRangeToKip848MemberThatJoinsDuringOutage` is expected to fail. It checks the assignment, not the client's exception.
