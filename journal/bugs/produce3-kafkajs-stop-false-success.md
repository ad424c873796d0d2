# A graceful stop makes KafkaJS lose an acknowledged record

**Status:** fixed. In 0.4, [the gateway](../gateway-produce.md) replaces the rules below.

**Found by:** The model-run check of the produce fixes. Release 0.2 does not have the bug.

**Symptom:** At 6 of 7 stops, an idempotent producer with concurrent sends of one record lost one that had an offset, and stored another twice. A send to several
partitions lost 3 records at a decommission's exit.

**Cause:** A request that crossed the end of the broker's output was forwarded and stored, but not answered. KafkaJS then gives its sequence to the next send, which the
leader answers as a retry. A stop also exited after 2 s with a request pending, and a decommission exited without disconnecting these producers.

**Fix:** Once a connection is to be closed, `ProduceSession` refuses new batches that expect a response, and the close and the exit wait for the earlier ones. A batch without
a producer id is still stored if it may be from KafkaJS, which may never resend it. A decommission disconnects these producers as a stop does, and refuses
connections from the start of the removal, because only a refused connection makes KafkaJS refresh its metadata safely. kafka-python
discards a response that it reads together with the end of the stream, so its connection ends 500 ms later.

**Failed attempts:** Refusing every such batch was rejected on reading the client: its default, non-idempotent sends to several partitions would lose records.
A reset instead of the end of the stream, and a non-retriable error before it, were rejected in the same way: the next send can still cross the close.
Metadata that keeps naming the departed node id, at another broker's address, was not tried; KafkaJS shares one object among all ids at its seed's address.

**Cost:** Non-idempotent KafkaJS, and kafka-python or aiokafka with their own client id, can store a batch twice at a stop. A stop can wait for a request's retries.

**Test:** In `KafkaDisconnectTest`, every test failed without the fix, except the KafkaJS case without a producer id. `storesIdempotentBatchThatKafkaJsOmitsFromRetry`
is expected to fail. The original reproduction passes.
