# A stale `groups.hints` starts Kafka members at the first record of a recreated topic

**Status:** open.

**Found by:** the model-run check of the group fixes.

**Symptom:** A coordinator was killed. Its groups' members left, the groups were deleted, and their topics were recreated and filled. After its restart, new members with
`auto.offset.reset=latest` read all old records, in 7 of its 7 groups. Groups of other coordinators did not, nor any after a graceful stop or before the file existed.

**Cause:** `GroupHintFile.startPersistence` loads copies that are up to an hour old, although another coordinator may have served the group since. For 5 minutes,
`GroupTable.takeCopy` restores them, and `TrackedTopic.checkInheritedTopic` takes the changed topic id for a deletion under a reader. The new mark outranks any tombstone.
Ignoring the file whenever a peer has kept running would make members skip records if the coordinator and its successor crashed together.

**Test:** `GroupTopicChangeTest.givesNoOffsetIfMemberLeftBeforeDeletionWhileCoordinatorWasDown` is expected to fail.
