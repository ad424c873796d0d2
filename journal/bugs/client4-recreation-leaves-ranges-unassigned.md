# A classic group left the new ranges of a recreated topic unassigned

**Status:** fixed

**Found by:** the model-run client check.

**Symptom:** A topic was recreated with more ranges under a running classic group. The new ranges stayed unassigned for 291 s. Likewise, a kafka-python leader
did not assign a new topic to which only another member subscribed.

**Cause:** A leader that fetches nothing of the topic keeps its metadata for five minutes. The coordinator reported only growth within one creation of a topic, and
only those unassigned topics to which the leader itself subscribed.

**Fix:** Every topic that the coordinator opens counts as grown, so the assignment is checked against its range count. That also covers a range that was added just
before the first join or a crash of the coordinator. The check runs from the leader's first heartbeat, and ends only with an assignment that is not about to be
replaced. Unassigned topics are taken from the subscriptions of all members.

**Failed attempts:** None.

**Cost:** An assignor that omits a topic's last range on purpose gets five disconnects or rebalances whenever a coordinator opens the topic, and no longer only
when it grows.

**Test:** In `GroupTopicChangeTest`, `tellsClassicLeaderOfRangesThatRecreationHasAdded`, `disconnectsJavaLeaderAtFirstHeartbeatAfterRecreationWithMoreRanges`,
`tellsClassicLeaderOfRangeThatWasAddedBeforeItsFirstJoin` and `tellsClassicLeaderOfUnassignedTopicOfFollower` failed without the fix. With two Java members
on one range, a new range was unassigned after 45 s before, and is read after 5.9 s now. The other member's topic is read after 7.8 s.
