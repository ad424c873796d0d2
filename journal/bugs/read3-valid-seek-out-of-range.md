# A valid seek in a recreated topic got OFFSET_OUT_OF_RANGE

**Status:** in 0.4, fixed (W2 of [the known losses](../known-losses.md)). In 0.3, open, except for offsets from an offset search

**Found by:** the model-run check of the read fixes.

**Symptom:** A kafka-python consumer read offsets 0 to 49, the topic was recreated, and the consumer called `seek(30)`. It was reset to `latest` on the
partitions that had kept their leader. Release 0.2 was not affected.

**Cause:** [An earlier fix](topic-running-consumer-skips-recreated.md) takes any offset within a connection's last read of a deleted topic for a position
in that topic. Without a leader epoch, the seek's request equals that of a consumer that was paused there.

**Fix:** Partial. An offset is served if the connection's last search of the new topic, by timestamp or for the earliest offset, returned it.

**Failed attempts:** Three rules were rejected, because a consumer would again skip the new topic's first records without an error. A time limit, and a
reset only at the end of the last read, miss paused consumers. Trusting a search for the latest offset misses consumers that compute their lag.
Both consumers send the same requests, so any rule answers one of them wrongly. Apache Kafka 4.4.0 serves both, and its paused consumer skips records without an error.

**Cost:** The found offsets take half of the memory that validated ranges had.

**Test:** `StaleReadTest.servesOffsetThatConnectionHasFoundInRecreatedTopic` failed without the fix. `servesSeekIntoLastReadOfDeletedTopic` shows the
remaining case, and is expected to fail. The original reproduction is that case.
