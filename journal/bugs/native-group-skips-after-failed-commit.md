# A native member skips the records of a failed commit, and its assignment can deadlock the client

**Status:** fixed. **Found by:** the model-run check of clients.

## The failed commit

**Symptom:** `commit()` failed retryably while all brokers restarted. The application discarded its work, as the manual allows, and never got those records again. Its next commit skipped them.

**Cause:** Only a revocation returned to the committed offsets, and the member kept its ranges.

**Fix:** The next poll restarts each range whose last commit has failed at its committed offset. A commit that is repeated before that poll still stores the same positions. A failed commit no longer marks its offsets for the automatic one.

**Test:** `NativeGroupFailureTest.deliversRecordsAgainAfterFailedCommit` failed without the fix.

## The deadlock

**Symptom:** `getAssignment()` in a send callback stopped the whole client at the next rebalance.

**Cause:** It took the consumer's monitor on the event loop, while a poll held it and waited for that loop. `poll` and `commit` checked their thread only inside the monitor, or not at all.

**Fix:** `getAssignment` reads a volatile field, and the others check the thread first.

**Test:** `NativeGroupFailureTest.blocksNoOtherThreadThatAsksForAssignment` failed without the fix.
