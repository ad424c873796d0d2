# A Kafka group skips a recreated topic whose start has moved

**Status:** fixed.

**Found by:** the model-run clients and connectors check.

**Symptom:** A topic was deleted, recreated and trimmed to offset 2 before its group returned. Java members of both protocols, with
`auto.offset.reset=latest`, received none of offsets 2 to 7. Without the trim, they received all.

**Cause:** `OffsetFetchHandler.getDefaultOffset` returns 0. The fetch then gets `OFFSET_OUT_OF_RANGE`, and the client moves to the end.

**Fix:** `DefaultOffsetReader` raises each position without a commit to its range's start offset. The position of an empty range after a shard outage had
the same mistake. An added range gets no default, and OffsetForLeaderEpoch already used the start offset. The members of the original case now receive
offsets 2 to 7. As for a committed offset, a trim between the OffsetFetch and the first fetch still causes a reset.

**Failed attempts:** None.

**Cost:** One shard read for each requested partition that has such a position. If it fails, the topic's fetch fails retryably.

**Test:** `TrimmedSuccessorTest` failed without the fix.
