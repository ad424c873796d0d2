# Batches of 8 MB ended a broker of 96 MiB

**Status:** open in part. The broker no longer exits, but it refuses such a batch instead of storing it.

**Found by:** the model-run storage check.

**Symptom:** One producer of 8 MB records, which the topic allowed, ended a broker with 48 MiB of direct memory.

**Cause:** A leader holds a batch in its receive buffers, the assembled frame, the tail cache, the write buffer and one frame per follower, and may
follow two other leaders at the same time. Nothing compared that with its memory.

**Fix:** A leader refuses a new batch above `replication.max.batch.bytes` with `BATCH_TOO_LARGE`, and names the setting. Its default is a fifteenth of
the heap, so brokers of 256 MiB and more accept 8 MiB. Retries of a stored batch are still acknowledged.

**Failed attempts:** Rejected on paper: sharing one frame between the followers saves 8 MiB, but a broker that leads one such batch and follows two
still needs about 64 MiB. Storing it requires streaming a batch through replication and the store in pieces.

**Cost:** Brokers below 256 MiB have a lower limit than `max.message.bytes` allows. The limit is the leader's, so a much smaller follower is not
protected.

**Test:** `LeaderMemoryTest.refusesBatchThatTheLeaderCannotReplicate` fails without the fix, and the original reproduction passes.
`BatchSizeLimitTest.acceptsLargestBatchWithSmallestHeap` is expected to fail.
