# A Kafka consumer could not cross a gap at the end of a range

**Status:** fixed.

**Found by:** the model-run code review.

**Symptom:** After an unclean seal without a later append, the position stayed below the end offset, and the leader used a quarter of a core for that consumer.

**Cause:** A fetch dropped all reads that had only empty batches. At the end of the range nothing remained, the offset had not moved, and the session read again
at once.

**Fix:** A read advances over empty batches. If no record follows within the fetch's wait, the response has the last of them, which ends at the end offset. It
does not count toward `fetch.min.bytes`, so a client that ignores empty batches polls no faster than an idle one.

**Failed attempts:** None.

**Cost:** The position reaches the end after one `fetch.max.wait.ms`.

**Test:** `ReadersAtGapTest.bringsKafkaConsumerToEndOffsetWithoutEmptyBatchBesideRecords` failed without the fix and passes with it. The original reproduction
passes.
