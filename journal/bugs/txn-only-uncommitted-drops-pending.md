# An initial offset dropped the pending offset of a transaction

**Status:** fixed in 0.5.

**Found by:** the model-run check of transactions.

**Symptom:** `group reset --only-uncommitted` ran while a job's first offset was pending. The transaction committed its records without that offset, and the job wrote 200 records for 100.

**Cause:** An initial offset was applied as a plain commit, which drops the pending offsets of its range. A native `LATEST` member's initial offsets took the same path.

**Fix:** From command version 6, an initial offset is stored below the pending ones. A commit replaces it, and after an abort it stays.

**Failed attempts:** Skipping a pending range was rejected on paper: after an abort, the range would lack the offset that the command has reported. So was refusing a full reset or a deletion during an open transaction: it replaces the pending offset as on Kafka, which equals running it just after the commit, and it is the only repair of a lost outcome.

**Cost:** None.

**Test:** `PendingOffsetsTest.keepsPendingOffsetAboveInitialOne` failed without the fix.
