# librdkafka with `client.rack` ignores an offset beyond the end

**Status:** fixed.

**Found by:** the model-run routes and upgrades check.

**Symptom:** After a drain and a seek beyond the end, librdkafka 2.14 read nothing for 8 to over 25 s, and 2.0 for over 25 s.

**Cause:** A [redirect without an error](rack-librdkafka-pinned-to-old-leader.md) leaves the client's leader outdated. It takes the new leader for a follower,
ignores its `OFFSET_OUT_OF_RANGE`, returns to the old leader, and is redirected again.

**Fix:** Such a consumer first gets `FENCED_LEADER_EPOCH`, which refreshes its metadata.

**Failed attempts:** None.

**Cost:** The reset takes one more fetch backoff.

**Test:** `StaleReadTest.refreshesMetadataOfLibrdkafkaWithRackBeforeResetBeyondEnd` failed without the fix.
