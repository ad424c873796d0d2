# A stale `groups.hints` starts Kafka members at the first record of a recreated topic

**Status in 0.3:** fixed, unless the coordinator that served the group meanwhile does not answer.

**Status in 0.4:** Fixed (W19 of [the known losses](../known-losses.md)).

**Found by:** the model-run check of the group fixes.

**Symptom:** A coordinator was killed. Its groups' members left, the groups were deleted, and their topics were recreated and filled. After its restart, new members with
`auto.offset.reset=latest` read all old records, in 7 of its 7 groups. Groups of other coordinators did not, nor any after a graceful stop or before the file existed.

**Cause:** `GroupHintFile.startPersistence` loads copies that are up to an hour old, although another coordinator may have served the group since. For 5 minutes,
`GroupTable.takeCopy` restores them, and `TrackedTopic.checkInheritedTopic` takes the changed topic id for a deletion under a reader. The new mark outranks any tombstone.
The file also restored departed members of a group without topics, such as Connect workers.

**Fix:** A copy has the group epoch under which each topic was read. A later coordinator records a tombstone in `CopyTombstones` when it has seen the topic outlive
those readers, has set their mark itself, or has deleted the group. For a group without topics, it records the restored members once all have departed. A broker with a copy from its file
asks the next brokers before it uses it, and gets the tombstone in their answer. Without one the copy applies, so a lost tombstone can repeat records, and never skips any.
A copy with an ended read also gets the other brokers' reads that have not ended. At first it hid their copies after a restart of all brokers, and 15 of 15 groups skipped a recreated topic's records.

**Failed attempts:** None was built. Ignoring the file whenever a peer has kept running would make members skip records if the coordinator and its successor crashed together.
A tombstone among the marks would evict real marks, and would be ordered by the wall clocks of two brokers.
While the interim coordinator is down, refusing the fetch would stop the group for as long as that lasts, so the copy applies. Replicating tombstones would only narrow that case.

**Cost:** Optional fields in message 228 and the file, and a 64th of `group.memory.bytes`. For 5 minutes after a start, the first request for a group in the file waits for another broker.

**Test:** `GroupTopicChangeTest.givesNoOffsetIfMemberLeftBeforeDeletionWhileCoordinatorWasDown` and ten cases of `StaleGroupHintsTest` failed without the fix. Its other three
check that no needed mark is lost, as does `startsAtFirstRecordIfAllBrokersRestartUnderLaterMember`, which failed while copies were not merged. `givesNoOffsetWhileSuccessorIsDown` is expected to fail.
With 30 groups of Java 4.4.0 on three brokers, 6 of the killed broker's 6 departed groups read old records before the fix, and none with it. All 15 groups that read until the deletion started at offset 0.
