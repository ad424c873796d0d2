# A KafkaJS send to two brokers is stored twice if one fails retriably before the other fails non-retriably

**Status in 0.3:** open. It is a wider trigger of [the missed non-retriable error](clients-kafkajs-displaced-retry-stored-twice.md), and loses no record. Before
[the comparison of reused sequences](clients-kafkajs-sequence-reuse.md), it also lost the other send.

**Status in 0.4:** Shared with Kafka (W8 of [the known losses](../known-losses.md)).

**Found by:** The model-run check of the fixes.

**Symptom:** Idempotent send A had partitions on two brokers. The connection to one was reset. The other stored one batch and answered `MESSAGE_TOO_LARGE` for another. Send B took
the sequence, KafkaJS retried A, and the log was A, B, A in 4 of 4 topics. Without the reset, it was A, B. Under resets and kills, `UNKNOWN_SERVER_ERROR` had the same effect, so no
invalid record is needed.

**Cause:** `ProduceResponder.recordSendResult` assumes that a non-retriable error fails the send. KafkaJS 2.2.4 awaits all brokers with `Promise.all` (`sendMessages.js`), so the
first rejection decides whether it retries. The `failedSendOffset` branch of `SequenceReuseGuard.reviseSequenceStatus` then stores B without remembering A's digest.

**Fix:** None was built. No fix can store exactly the new sends: the broker receives the same requests from an application that has seen the error and later sends the same records
(`storesNewSendsThatShareRecordsWithFailedOne`), and the reset request may have reached no broker. Remembering A's digest would prevent the duplicate, but would refuse such new
sends for 10 minutes. Each refusal would then displace the other partitions' batches, so a producer with few distinct values would keep failing.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaJsSequenceReuseTest.refusesRetryAfterIgnoredNonRetriableError` is expected to fail. It sends the requests that the second broker receives.
