# A planned move reorders an `acks=0` producer's records

**Status:** fixed for a producer that stays on its connection. One that changes brokers by itself can still overtake a backlog.

**Found by:** The project's own journal, documents or test runs.

**Symptom:** librdkafka's records were stored out of order in 1 of 12 partitions.

**Cause:** Each redirected batch was retried on its own, and the first one ended the connection, so the producer's new batches raced with the backlog.

**Fix:** `RetryQueue` sends a range's batches in rounds, in arrival order. The connection ends only after 100 ms without a request.

**Failed attempts:** None. Batches with `acks=0` have no sequence, so no broker can order those of two connections.

**Cost:** A producer that is never idle uses two hops until its periodic metadata refresh, or until the former leader stops.

**Test:** `KafkaForwardingTest.keepsConnectionAndOrderOfBusyProducerWithoutAcknowledgementsAtMove` failed without the fix, at the early disconnect.
`keepsOrderOfProducerWithoutAcknowledgementsThatChangesBrokers` shows the open case, and is expected to fail.
