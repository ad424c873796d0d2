# One wrong clock stopped all topic creation on a shard

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** After churn through a broker whose clock was a year ahead, and a change of leader, the shard's horizon stayed a year ahead.

**Cause:** The history expired entries by the clock's upper bound, which is the wrong clock while a leader has two of three readings.

**Fix:** From command version 4, a history stores a time that is over 5 s ahead of the shard's upper bound as that bound, and expires entries by the lower bound.
It lowers a horizon and entries that are already in the future, so a blocked shard recovers with its first create after the upgrade.

**Failed attempts:** None.

**Cost:** Each command batch carries the distance between the bounds.

**Test:** `FutureIssueTimeTest.createsAfterUpperBoundWasWrong` and `recoversHistoryThatEarlierVersionMovedToFuture`. Both failed without the fix. The original reproduction now passes.
