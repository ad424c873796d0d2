# A forwarded `acks=0` batch is dropped if its leader does not respond

**Status:** fixed once every broker runs 0.3.

**Found by:** the fix of [uncommitted batches](acks0-uncommitted-batches-dropped.md), and a model-run burst during a leader change.

**Symptom:** A batch that was forwarded to a leader that paused or crashed was dropped with a warning. In a burst, forwarded batches timed out, and the old leader's buffers exceeded their limit.

**Cause:** The batch had no producer id, so a retry could have stored it twice. A round also sent all waiting batches at once, each with a timeout of 5 s.

**Fix:** `SequenceAssigner` gives each forwarded batch a producer id and a sequence of the forwarding broker. The range's producer state survives failovers, so any leader recognizes
the retry. A round forwards at most 256 batches or about 4 MiB, and follows a committed round without the retry delay.

**Failed attempts:** One id per range was rejected on reading: a producer may have five uncommitted batches, which is too slow for a backlog. Searching the log for the batch was
rejected, because equal batches cannot be told apart.

**Cost:** One more copy and checksum per forwarded batch. Consumers see a producer id in it. A range gains up to 256 producers per forwarding process, until they expire.
After `OVERLOADED`, one attempt has no id, so that a range that is full of producers still takes the batch. That attempt is not retried after a timeout. `ForwardAppend` has one more field.

**Test:** In `KafkaForwardingTest`, `storesForwardedBatchWithoutAcknowledgementsIfLeaderNeverResponds` lost its batch without the fix.
`storesForwardedBatchesWithoutAcknowledgementsOnceIfResponsesAreLost` checks that retries are recognized. The excess of the buffers was seen once and has no test.
