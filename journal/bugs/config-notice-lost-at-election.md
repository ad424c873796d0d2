# A config change reached a range's leader up to two minutes late

**Status:** fixed

**Found by:** the project's own code review.

**Symptom:** If the shard's leader failed right after it had acknowledged a change, an active range kept its old limits for up to 120 s.

**Cause:** Undelivered notices existed only in that leader's memory, and range leaders spread their reads after an election.

**Fix:** Every replica remembers the last 2,048 topics that were altered within two minutes, and repeats their notices when it becomes the leader.
Trims need no notice any more: see [history-read-after-trim](history-read-after-trim.md).

**Failed attempts:** None.

**Cost:** Repeated notices after an election. A config change is still acknowledged before the range leaders have it, and one that the shard's leader
cannot reach gets it [through a relay](core4-cut-link-blocks-repair.md). A leader that no broker connects to its shard keeps the old config.

**Test:** `ConfigNoticeTest.appliesConfigWhoseNoticeWasLostWithShardLeader` failed without the fix. There was no other reproduction.
