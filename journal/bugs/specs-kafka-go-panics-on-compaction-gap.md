# Consecutive empty batches ended a kafka-go consumer

**Status:** fixed.

**Found by:** the model-run check against specifications and client sources.

**Symptom:** With more than 2^24 offsets between two records of a compacted topic, kafka-go panicked with `markRead: negative count`.

**Cause:** The response had the record counts `1 0 0 1`. Empty batches were omitted only from reads that had nothing else, and kafka-go passes at most one.

**Fix:** A response with records has no empty batch, whether it comes from the cache or a disk, and from compaction or an unclean seal. Kafka clients accept
offsets that jump between batches.

**Failed attempts:** None.

**Cost:** A fetch reads the header of each batch, and copies a read that has empty ones.

**Test:** `ReadersAtGapTest.bringsKafkaConsumerToEndOffsetWithoutEmptyBatchBesideRecords` failed without the fix and passes with it. The original reproduction
passes; it checks the response, and kafka-go itself was not run.
