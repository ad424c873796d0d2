# A new native `LATEST` group read ranges from their start if its members started at intervals

**Status:** open.

**Found by:** the model-run native client check.

**Symptom:** Six members started 1 or 2 s apart, and each first polled after 3 s. They read two or three of twelve ranges from offset 0.

**Cause:** `InitialPositions` took any offset in the topic as proof that a range without one was added later. A member commits only the starts
of its own ranges, and only in a poll, so a later member could get an old range that no owner had committed.

**Failed attempts:** e9aaafe1 stored the topic's range count and the group's start time in the metadata of its offsets. It was undone, because it skipped the first records of a
recreated topic and backdated records, and because a full shard refused the larger offsets. Three designs were considered and not built:

- Storing only the count skips the records appended between the group's start and the range's first commit.
- Committing the start of every range can overwrite the progress of its owner, because released coordinators have no conditional commit.
- Comparing the range's index with the highest committed one misses old ranges above it.

**Test:** `GroupStartOffsetTest.startsUncommittedRangeAtStartOfLatestGroup` is expected to fail.
