# Idle Kafka consumers of large records exhausted direct memory

**Status:** fixed

**Found by:** the model-run storage check.

**Symptom:** Consumers of 8 MB records each polled once. At about the 14th, a broker of 1 GiB exited without direct memory.

**Cause:** A fetch session kept up to four uncached results per loop until its next fetch. Only their count was limited. Batches of a fetch that waits
for `fetch.min.bytes`, results on their way to another loop, and responses behind a slower request were not counted either.

**Fix:** `ReadMemory` bounds each loop's held results by bytes, and evicts the oldest, because their consumer may never return. Above half of the
limit a session reads one partition ahead. Reads for another loop wait while too many results are in transit. A waiting fetch reserves from
`request.memory.bytes` or answers at once, and a fetch starts only when its connection can take the response.

**Failed attempts:** Rejected on paper: making reads wait for the budget lets idle consumers block active ones.

**Cost:** An evicted result is read twice. A result of 16 KiB or more costs one more task between loops.

**Test:** Both tests of `FetchMemoryTest` fail without the fix. The original reproduction passes.
