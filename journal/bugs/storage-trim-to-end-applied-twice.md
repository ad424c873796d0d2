# DeleteRecords ran again and deleted newer records

**Status:** fixed

**Found by:** the model-run storage check.

**Symptom:** `deleteRecords(beforeOffset(-1))` was repeated while one broker was paused. The first copy later deleted 100 newer records. The [native trim](core-trim-to-end-applied-twice.md) did the same.

**Cause:** The broker resolved the topic name and the offset -1 when it executed the request, so a copy could also trim a recreated topic.

**Fix:** The [fence](core-kafka-topic-change-applied-twice.md) refuses a trim if the name was created, or another connection sent the same trim of that partition, after the request may have been sent.

**Failed attempts:** None.

**Cost:** A trim that timed out and was never repeated may still take effect, because the shard does not see appends.

**Test:** `LateTopicChangeTest.keepsRecordsAppendedAfterKafkaTrim` and `keepsRecreatedTopicAfterCallsThatTimedOut`. Both failed without the fix. The original reproduction now passes with both clients.
