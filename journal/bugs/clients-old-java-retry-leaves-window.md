# Old Java overtakes its stored batch at a new gateway

**Status:** fixed. **Found by:** the model-run check of clients.

**Symptom:** A gateway stored a batch of idempotent Java 2.3, and paused before it answered. The next gateway stored five later batches, and the retry of the first got `UNKNOWN_SERVER_ERROR`.
Java then lowered its sequences, and valid records failed. In one run under load, 2 of 25,311 acknowledgements had another record's offset. That this had the same cause is inferred.

**Cause:** `SequenceTracker` took every gateway client's batch as in order. Java has batches of one partition in flight to two brokers, so the unanswered one left the five that the producer state retains.

**Fix:** A gateway batch in Produce 7 or older with Java's leader epoch, -1, gets the resend request of later Java releases unless it continues a run that began with the client's oldest batch. KafkaJS and kafka-python write 0, and sarama is exempt.
`SequenceReuseGuard` revokes the admission of a reused sequence at a resend request, because the resend would otherwise count as a possible copy.

**Rejected:** A resend request for every gateway client. A retriable error can cost KafkaJS its send.

**Cost:** One retry for each partition on a new connection, unless the batch has sequence 0 or is stored. Idempotent aiokafka also writes -1, and pays it too. Its source retries such a batch without a limit.

**Test:** `GatewaySequenceTest.acknowledgesRetryOfStoredBatchAfterFiveBatchesToAnotherGateway` failed without the fix. `KafkaDisconnectTest` now builds its KafkaJS batches with that client's leader epoch.
