# A burst of small `acks=0` requests starves wide requests of other topics

**Status:** open.

**Found by:** the model-run check of the fixes.

**Symptom:** 1,000 librdkafka producers overloaded one range on brokers of 512 MiB for 30 s. At its leader, another topic's fetch of 265 ranges took 12 and 29 s, and a commit of 32 ranges 10 and 30 s.
Requests for one range took at most 0.5 s.

**Cause:** `RequestGate` admits a small Produce up to 3/2 of `request.memory.bytes`, and those that wait take each freed byte. Any other request above 16 KiB needs the use to fall
below 7/8, and has no position in a queue.

**Fix:** None. It needs an order among the waiting requests of all loops, or memory that small Produces cannot take.

**Failed attempts:** None was built.

**Cost:** None.

**Test:** `ProduceAdmissionTest.admitsLargerRequestBeforeLaterSmallProduces` is expected to fail. A large Produce stands for the wide request, because it has the same threshold.
