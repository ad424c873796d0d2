# A new native `LATEST` group read ranges from their start if its members started at intervals

**Status in 0.3:** fixed for groups whose members all use `LATEST` and release 0.3.

**Status in 0.4:** Fixed (W18 of [the known losses](../known-losses.md)).

**Found by:** the model-run native client check.

**Symptom:** Six members started 1 or 2 s apart, and each first polled after 3 s. They read two or three of twelve ranges from offset 0.

**Cause:** `InitialPositions` took any offset in the topic as proof that a range without one was added later. A member commits only the starts
of its own ranges, and only in a poll, so a later member could get an old range that no owner had committed.

**Failed attempts:** e9aaafe1 stored the topic's range count and the group's start time in the metadata of its offsets. It was undone, because it skipped the first records of a
recreated topic and backdated records, and because a full shard refused the larger offsets. Three designs were considered and not built:

- Storing only the count skips the records appended between the group's start and the range's first commit.
- Committing the start of every range can overwrite the progress of its owner, because released coordinators have no conditional commit.
- Comparing the range's index with the highest committed one misses old ranges above it.

**Fix:** The first member that polls sends the ends of all initial ranges in one conditional commit. The coordinator stores them only if the topic has no offset and all its
subscribers use `LATEST`. Members report their initial ranges in heartbeats, and the lowest count applies. That also ends a skip: a member that started after a topic's creation, recreation or
growth, but before the running group's first commit there, applied `LATEST` to the new ranges. `poll` now repeats a start commit after `STALE_MEMBER_EPOCH` instead of throwing it; no test covers that race.

**Cost:** One offset lookup per range and member, and two more shard reads, before a new group's first record. A range without a leader delays that start for up to the client's timeout.
It is then omitted, and a later member reads it from its start. Coordinators before 0.3 ignore the new fields, and groups with other kinds of members do not use them. Both keep the old behavior.

**Test:** `GroupStartOffsetTest.startsUncommittedRangeAtStartOfLatestGroup` and `readsTopicRecreatedBetweenStartsOfLatestMembers` failed without the fix. The first one's setup was replaced: it
used an `EARLIEST` member as the idle one, and required the partial commit that is the cause. `storesNoLatestStartForRangeOfEarliestMember` covers such a member.
The replacement had dropped the case without `autoCommit`, which is restored. `startsUncommittedRangeOfDepartedEarliestMemberAtStartOfLatestGroup` has the former mixed group, and is expected to fail.
In the reproduction, 0 of 22 groups read an old record, and the eight cases that were run against e9aaafe1 skip nothing.
