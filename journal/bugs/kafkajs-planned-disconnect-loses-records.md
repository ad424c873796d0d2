# Idempotent KafkaJS loses part of a send at a stop or decommission

**Status:** fixed in 0.4 by [the gateway](../gateway-produce.md), which replaces the rules below.

**Found by:** the model-run check of the produce fixes.

**Symptom:** In two restarts and a decommission, each of four producers that sent 12 records at a time lost 6 to 22 records of sends that had succeeded.

**Cause:** KafkaJS 2.2.4 omits from a retry the partitions whose new leader has answered another part of the send. The broker refused the request that crossed the end of its output.
It also ended its output right after a response, which is when the client writes the concurrent sends that waited for it.

**Fix:** The broker ends such a connection in a pause of the producer, or after 5 s. It stores a crossing request if the connection has named several partitions in one request.
`SequenceReuseGuard` then recognizes the next send that takes the sequence.

**Failed attempts:** Storing alone ended the loss of sequential sends, but three concurrent loops still lost 23 records. Waiting for a fixed pause of 10 ms left 12, because the client
was overloaded. Sends that wait in the client behind the crossing one fail without reaching any broker, so no broker can store them. Storing every crossing request was
rejected: the retry of a single record without a key goes to another partition, and would be a duplicate.

**Cost:** A stop or decommission takes up to 5 s longer. A concurrent send whose crossing request was stored can fail with `UNKNOWN_SERVER_ERROR`.
The overloaded runs had up to three duplicates, with and without the fix. They were not traced.

**Test:** In `KafkaDisconnectTest`, `answersSendsThatWaitInKafkaJsBeforeEndOfOutput` and `storesIdempotentKafkaJsSendToSeveralPartitionsAfterEndOfOutput` failed without the fix.
With it, real producers with sequential sends, bursts of three sends, and concurrent single records lost and repeated nothing.
`storesIdempotentBatchThatKafkaJsOmitsFromRetry` shows the open case of one partition per broker, and is expected to fail.
