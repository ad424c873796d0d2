# K10: `usage` misses or doubles a segment that is sealed during the query

**Status:** fixed

**Found by:** the project's own test runs.

**Symptom:** One answer was off by 16.9%, without a flag. A segment that awaited its recovery was missing too.

**Cause:** Shards report sealed bytes and range leaders report active bytes, at different times, and the sums did not name the segments.

**Fix:** Both sides add a digest of their active segments, and the digests cancel if each segment counts once. Otherwise the round is repeated, and a report
that stays inconsistent says so. A leader also counts a segment whose seal is only proposed.

**Failed attempts:** None was built. Sending every active segment to its shard would always be exact, but needs a link for each pair of broker and shard.

**Cost:** Up to four rounds instead of one. A cluster that seals a segment during every round gets the flag instead of an exact figure. There is no check while
a broker of an earlier release is a member.

**Test:** `UsageDuringSealTest.countsSegmentOnceThatIsSealedDuringTheQuery` failed without the fix.
