# Recreating an input topic stalls a Streams job's other topics for 45 s

**Status:** fixed. It was a regression from 0.2.

**Found by:** the second model-run check of the group fixes.

**Symptom:** 12 of 12 jobs with a commit interval of 100 or 1,000 ms paused for their session timeout; none did on 0.2.

**Cause:** The commit for the deleted topic gets `ILLEGAL_GENERATION`. Streams then joins under a new member id without leaving, and the rebalance
waits for the former id.

**Fix:** The coordinator remembers which members it has answered `ILLEGAL_GENERATION`, for a commit or a heartbeat, until they join again. A join without a
member id removes them from the group. They have dropped their ranges by then, and the refusal of their commits is unchanged.

**Failed attempts:** None.

**Cost:** A fenced thread that kept its id needs one more JoinGroup if another member joins first. Group snapshots have one more optional field.

**Test:** `GroupTopicChangeTest.rebalancesPromptlyAfterFencedStreamsMemberJoinsWithNewId` failed without the fix.
`removesStreamsMemberFencedByHeartbeatAtNextNewJoin` covers heartbeats and a handover.
