# A native `LATEST` member could read before the coordinator knew its start

**Status:** fixed.

**Found by:** a test run on a busy host.

**Symptom:** A topic was recreated just after a group's first commit. A second member then skipped the new topic's first record.

**Cause:** Only heartbeats report a member's initial ranges. If the assignment preceded their lookup, the next heartbeat came a second after the first commit.

**Fix:** `GroupSession` sends a heartbeat before it commits the initial offsets.

**Failed attempts:** None.

**Cost:** One more round trip at a group's first start in a topic.

**Test:** `GroupStartOffsetTest.readsTopicRecreatedBetweenStartsOfLatestMembers` depends on that race. On two overloaded cores, it failed in 1 of 120 runs without the fix and in none
of 120 with it, which is weak evidence. On real brokers without the fix, 2 of 100 groups skipped, and none if the first member had run for 2 s.
