# A cooperative Java leader throws from every poll after a recreation with fewer ranges

**Status:** open.

**Found by:** the model-run group recheck.

**Symptom:** Two Java members with `CooperativeStickyAssignor` read two topics of 6 ranges. One topic was deleted and at once recreated with 3. In 12 of 12 groups, the leader's
`poll` kept throwing `IllegalStateException` ("No more unfilled consumers to be assigned"), and 2 to 9 of the 9 ranges stayed unread for the 330 s observed.
With an equal range count, 0 of 6 groups failed.

**Cause:** The members join with owned ranges that no longer exist. The client's assignor counts those toward their quotas, and then finds no member for an existing range.
The coordinator revokes a deleted topic only through an assignment, which the leader never sends.

**Proposed fix:** After a lookup, remove absent owned ranges from the subscriptions in the leader's JoinGroup response. With that change, 12 of 12 groups read all ranges.
One leader still threw once, which was not traced; the trial kept the owned ranges of a topic that was absent at the lookup.

**Test:** `OutdatedRangeCountTest.omitsAbsentOwnedRangeFromLeadersJoinResponse` is expected to fail.
