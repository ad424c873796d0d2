# A new native `LATEST` group read ranges from their start if its members started at intervals

**Status:** fixed.

**Found by:** the model-run native client check.

**Symptom:** Six members started 1 or 2 s apart, and each first polled after 3 s. They read two or three of twelve ranges from offset 0.

**Cause:** `InitialPositions` took any offset in the topic as proof that a range without one was added later. A member commits only the starts
of its own ranges, and only in a poll, so a later member could get an old range that no owner had committed.

**Fix:** A member of a new group stores the topic's range count and its start time (`GroupStart`) in the metadata of its offsets, so they are atomic
with the first commit and are deleted with the offsets. A later member starts an uncommitted range below that count at that time, and any other at
`EARLIEST`. The count is read before the offsets are found empty, so it includes no range that was added after the first commit.

**Failed attempts:** None. Three designs were considered and not built:

- Storing only the count skips the records appended between the group's start and the range's first commit.
- Committing the start of every range can overwrite the progress of its owner, because released coordinators have no conditional commit.
- Comparing the range's index with the highest committed one misses old ranges above it.

**Cost:** About 32 bytes of metadata per offset, which Kafka's `OffsetFetch` shows. A commit of all counted ranges has none, nor does one of a
member that started after they all had offsets. Starting at a time depends on the records' timestamps and the first member's clock, but never starts
after the range's end. If no offset has the metadata, because only a reset, a Kafka member, an older client or a member with another `initialPosition`
committed last, uncommitted ranges still start at `EARLIEST`.

**Test:** `GroupStartOffsetTest.startsUncommittedRangeAtStartOfLatestGroup` fails without the fix.
