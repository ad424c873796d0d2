# A static member that returned late skipped a recreated topic

**Status:** fixed

**Found by:** the model-run check of clients.

**Symptom:** A member with a session of 10 minutes returned 320 s after the recreation, and read 0 of 100 records.

**Cause:** The offset reset marker ended 5 minutes after the coordinator had opened the new topic, whether or not any member had seen it.

**Fix:** Those 5 minutes begin once an owner of every range has fetched its start, or all ranges have commits.

**Failed attempts:** None.

**Cost:** A marker of a group that never reads some range lasts its 7 days, or until the readers leave.

**Test:** `GroupTopicChangeTest.stopsStartingUncommittedRangeAtFirstRecordFiveMinutesAfterItsOwnerHasFetched` failed without the fix. It replaces a test that required the expiry without any fetch.
