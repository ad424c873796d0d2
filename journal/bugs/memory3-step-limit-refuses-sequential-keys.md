# The limit on hash steps refused ordinary requests

**Status:** fixed for the three requests that showed it and four more; open for other requests with that many such names

**Found by:** the model-run check of the memory fixes.

**Symptom:** The connection closed for a DeleteGroups of `g0` to `g479`, an OffsetDelete of four topics of 10,000 partitions, and a CreateTopics of 20,000
`tenant-%x` names. No release had this bug.

**Cause:** `KeyedArrayCost` approximated the cost of a table's growth, up to twenty times too high. The last two requests were also really expensive: growing
one table for those 20,000 names took 7 s.

**Fix:** `KeyedArrayCost` replays the removals exactly, and each request gets 2^22 steps regardless of its size. The topics of CreateTopics, and the partitions
in the responses to OffsetDelete and DeleteRecords, go into presized tables, which never grow. So do the names of CreatePartitions, AlterConfigs,
IncrementalAlterConfigs and DescribeLogDirs, where a probe counts as 32 steps: the 20,000 names need 170,000 probes, and 20,000 equal ones 200 million.

**Failed attempts:** The exact replay alone still counted 2^30 steps for the topic names. A limit that high would let a request block a loop for seconds.

Presized tables for six more APIs (eeddd908) were undone: 20,000 equal names then stalled a loop for up to 4 s, instead of being refused after 1 s.
It also included DeleteRecords and OffsetForLeaderEpoch, for which Kafka's classes build an error response in a table that grows.

**Cost:** A refusal takes as many replayed steps as the limit allows. Other arrays still grow, so a DeleteGroups of those 20,000 names is
refused, and must be split. On a real broker, the four APIs answer those names in at most 0.7 s, 5,700 colliding names of 234 B in at most 1 s, and refuse 20,000 equal ones within 0.1 s.

**Test:** `RequestBackpressureTest.answersRequestsWithSequentialKeys` fails without the fix. `RequestCostTest` and the reproduction of the original hang pass.
`RequestDecoderTest` and `RequestScannerTest.acceptsCreatePartitionsWithManyHexadecimalNames` failed for the four further APIs.
`acceptsDeleteGroupsWithManyHexadecimalNames` shows the refusal that remains, and is expected to fail. Its fix must also replace the error responses of Kafka's classes.
