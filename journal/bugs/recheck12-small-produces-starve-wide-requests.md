# A burst of small `acks=0` requests starves wide requests of other topics

**Status:** fixed for the admission of Kafka requests.

**Found by:** the model-run check of the fixes.

**Symptom:** 1,000 librdkafka producers overloaded one range on brokers of 512 MiB for 30 s. At its leader, another topic's fetch of 265 ranges took 12 and 29 s, and a commit of 32 ranges 10 and 30 s.
Requests for one range took at most 0.5 s.

**Cause:** `RequestGate` admits a small Produce up to 3/2 of `request.memory.bytes`, and those that wait take each freed byte. Any other request above 16 KiB needs the use to fall
below 7/8, and has no position in a queue.

**Fix:** The broker counts the memory of small Produces separately. While they hold over a quarter of the limit and all other requests under an eighth, a request that has
waited 10 ms is admitted beyond the thresholds.

**Failed attempts:** None was built.

**Cost:** The sum can reach twice the limit for one very large request, instead of 3/2. Native requests and OffsetFetch responses still get retriable errors in such a burst.

**Test:** `ProduceAdmissionTest.admitsLargerRequestBeforeLaterSmallProduces` failed without the fix. A large Produce stands for the wide request, because it has the same threshold.
The original reproduction was not repeated.
