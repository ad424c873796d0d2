# A native consumer of 0.1 got the producer's timestamps from a `LogAppendTime` topic

**Status:** fixed.

**Found by:** the second model-run client check.

**Symptom:** The consumer of 0.1 printed the producer's timestamp without an error, while all other readers got the leader's.

**Cause:** The leader sets only the batch's attribute and maximum timestamp, as Kafka does. The cursor of 0.1 ignores that attribute.

**Fix:** For a client whose `Hello` has no client key, `AppendTimeEncoder` copies such a batch with the append time in each record. Offsets, producer
fields and the attribute stay, so the copy means the same to any other client without a key. A batch that exceeds 8 MiB uncompressed, or whose copy
would be four times as large, is refused with `UNSUPPORTED`, because a response's memory is reserved by its stored size.

**Failed attempts:** Two options were rejected on paper. Refusing all clients without a key would break those written from the format page, which
does not require one. Re-encoding at the append would cost every writer, and lose the timestamps by which a resent Kafka batch is recognized.

**Cost:** Each read of such a topic by such a client is decompressed and compressed again on the data loop.

**Test:** `AppendTimeForFirstReleaseTest` failed without the fix and passes with it. The original reproduction passes.
