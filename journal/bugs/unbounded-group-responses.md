# Responses about groups had no memory limit

**Status:** fixed

**Found by:** a review of all handlers after client-offset-fetch-exhausts-heap, and a lead of the model-run checks.

**Symptom:** Only read, and shown in the simulator. Thousands of tiny requests could each hold the offsets or the lag of a large group while they
waited for a slow shard or leader. A forwarded response above 16 MiB closed the connection that all calls between two brokers share.

**Cause:** `OffsetReader` and `LagReader` limited their concurrency per request, but nothing counted what all requests had collected. A sender never
compared a response with the frame limit.

**Fix:** Both reserve from `request.memory.bytes`, and report `OVERLOADED` for the topic or the description that does not fit. `RpcCall` replaces an
oversized response with a failure that names its size.

**Failed attempts:** None.

**Cost:** A group whose ranges need more than a quarter of the heap, at 256 bytes each, cannot be described on that broker.

**Test:** `ResponseMemoryTest.boundsOffsetsThatWaitForOtherTopics`, `boundsConcurrentDescriptionsOfLargeGroup` and
`failsOnlyTheCallWhoseResponseExceedsFrameLimit` fail without the fix.
