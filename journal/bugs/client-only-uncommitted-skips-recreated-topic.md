# An initial offset ignored an offset reset marker and a trim

**Status:** fixed in 0.5.

**Found by:** the model-run check of clients; the trim by reading.

**Symptom:** `group reset --to-latest --only-uncommitted` made a group skip 100 of 100 records of a recreated topic. After a trim, it committed a stored start below the start offset, to which a Kafka consumer applies `auto.offset.reset`.

**Cause:** A read derives a range's start from the stored starts, the marker and the start offset. The commit used only the stored starts.

**Fix:** From command version 6, the commit uses all three.

**Failed attempts:** None.

**Cost:** None.

**Test:** `StoredStartsTest.commitsFirstRecordOfRecreatedTopicFromVersion6` and `commitsNoStartBelowTrimFromVersion6` failed without the fix.
