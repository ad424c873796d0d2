# A cooperative Java leader throws from every poll after a recreation with fewer ranges

**Status:** fixed, also for the eager `StickyAssignor`, which failed in the same way.

**Found by:** the model-run group recheck.

**Symptom:** Two Java members with `CooperativeStickyAssignor` read two topics of 6 ranges. One topic was deleted and at once recreated with 3. In 12 of 12 groups, the leader's
`poll` kept throwing `IllegalStateException` ("No more unfilled consumers to be assigned"), and 2 to 9 of the 9 ranges stayed unread for the 330 s observed.
With an equal range count, 0 of 6 groups failed.

**Cause:** The members join with owned ranges that no longer exist. The client's assignor counts those toward their quotas, and then finds no member for an existing range.
The coordinator revokes a deleted topic only through an assignment, which the leader never sends.

**Fix:** After a lookup, `AbsentRangeFilter` removes absent owned ranges from the subscriptions in the leader's JoinGroup response. The eager assignor has them in its user data, which is dropped if
it names one. Topics of an unavailable shard are not filtered, because an outdated count could give a range two owners. With three groups per assignor, 4 of 6 failed before the fix, and none after it.

**Cost:** A sticky leader's JoinGroup response waits for one lookup of the subscribed topics.

**Test:** `OutdatedRangeCountTest.omitsAbsentOwnedRangeFromLeadersJoinResponse` failed without the fix. `omitsStickyUserDataOnlyIfItHasAbsentRange` covers the eager assignor.
