# Config changes timed out while a range awaited its dead leader

**Status:** fixed for the keys that no append depends on. Since 0.5, [a change of the others](core-append-after-alter-uses-old-config.md) waits for that leader again, and times out if it stays away.
The leader may only be cut off. Fencing the remaining follower would not suffice, because the recovery then takes the leader's length, with any batch that it has accepted under the old config.

**Found by:** the model-run check of the fix "Await suspected range leaders in a config change", which caused it.

**Symptom:** Two of six brokers were killed, and one restarted. Each alter of a topic with a range that awaited the other timed out, although it applied.

**Cause:** `ConfigAnnouncer` awaited the recovery of a dead leader's segment if its followers were readable. After a follower's restart, that recovery needs the leader.

**Fix:** The followers must also run in the incarnations that the segment names.

**Cost:** Before 0.5, a leader that was cut off while a follower restarted could check appends against the old config.

**Test:** `SendAfterAlterTest.acknowledgesRetentionChangeWhileRangeLeaderIsDownAndFollowerHasRestarted` shows the fix, and `acknowledgesLoweredLimitAfterFollowerRestartOnceRangeLeaderReturns` the wait.
