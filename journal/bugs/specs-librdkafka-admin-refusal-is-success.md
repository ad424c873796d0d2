# librdkafka reported a refused topic change as successful

**Status:** fixed

**Found by:** the model-run specs check.

**Symptom:** With `operation_timeout=0`, a create, a delete and an expansion succeeded while the shards had no quorum, and none was applied.

**Cause:** For a request without a timeout, librdkafka takes `REQUEST_TIMED_OUT` as accepted, and the broker used that code for every retryable refusal.

**Fix:** Such a request gets `LEADER_NOT_AVAILABLE`, which is also retriable.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaTopicChangeTest.avoidsErrorThatLibrdkafkaIgnoresWithoutTimeout`. It failed without the fix. The original reproduction now passes.
