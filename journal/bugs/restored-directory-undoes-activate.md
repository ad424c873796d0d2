# Restoring a drained broker's backup undid a later `activate`

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** A broker was drained, backed up, activated, stopped gracefully and restored. It started as `DRAINING`.

**Cause:** The cluster's newer record replaces the state in the hint file, but after a graceful stop that record says only `STOPPING`.

**Fix:** A `STOPPING` record carries the state for the next start. The broker adopts the state of any record of its disk that is newer than its hint
file.

**Failed attempts:** None.

**Cost:** One optional field in `MemberRecord`.

**Test:** `RestoredBrokerStateTest` failed without the fix and passes with it. The lead had no script.
