# A Kafka group skips a recreated topic whose start has moved

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** A topic was deleted, recreated and trimmed to offset 2 before its group returned. Java members of both protocols, with
`auto.offset.reset=latest`, received none of offsets 2 to 7. Without the trim, they received all.

**Cause:** `OffsetFetchHandler.getDefaultOffset` returns 0. The fetch then gets `OFFSET_OUT_OF_RANGE`, and the client moves to the end.

**Possible fix:** Return the start offset of the range.

**Test:** `TrimmedSuccessorTest` is expected to fail.
