# Config changes timed out while a range awaited its dead leader

**Status:** fixed.

**Found by:** the model-run check of the fix "Await suspected range leaders in a config change", which caused it.

**Symptom:** Two of six brokers were killed, and one restarted. Each alter of a topic with a range that awaited the other timed out, although it applied.

**Cause:** `ConfigAnnouncer` awaited the recovery of a dead leader's segment if its followers were readable. After a follower's restart, that recovery needs the leader.

**Fix:** The followers must also run in the incarnations that the segment names.

**Cost:** A leader that is cut off while a follower restarts can check appends against the old config.

**Test:** `SendAfterAlterTest.acknowledgesAlterWhileRangeLeaderIsDownAndFollowerHasRestarted` failed without the fix.
