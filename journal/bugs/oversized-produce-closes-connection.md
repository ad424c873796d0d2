# A Produce above 16 MiB closes its connection

**Status:** open. No fix was attempted, for lack of time. **Found by:** a model-run check.

**Symptom:** A KafkaJS `send` above 16 MiB in all fails with `ECONNRESET`, which does not name the limit.

**Cause:** KafkaJS does not split a request, and the broker refuses a frame by its length. An error response needs the request's topics and partitions, which lie between its records.

**Test:** `KafkaProducerTest.answersProduceAboveFrameLimit` is expected to fail.
