# Recreating a topic blocked commitSync for a minute

**Status:** fixed

**Found by:** the model-run check of the group fixes.

**Symptom:** A KIP-848 member read none of its topics for 1 to 3 minutes after one of them was recreated. Release 0.2 was not affected.

**Cause:** The fix of `topic-recreation-blocks-kip848-group` answered `UNKNOWN_TOPIC_OR_PARTITION`. That ends the commit before a revocation, but
`commitSync` retries it, and the blocked member cannot release the topic. A deletion without a recreation gave the same error.

**Fix:** The commit gets `UNKNOWN_MEMBER_ID`, which is final for both kinds of commit. A member that has not yet released an absent topic gets the
same error as after a recreation, in the classic protocol too.

**Failed attempts:** None was built. Acknowledging and discarding the commit was rejected, because a later fetch would not reflect it.

**Cost:** `commitSync` throws until the member has released the topic, as in release 0.2.

**Test:** `GroupTopicChangeTest.refusesKip848CommitOfRecreatedTopicWithFinalError` and `refusesClassicCommitOfDeletedTopicWithFinalError` failed without
the fix. The original reproduction passes.
