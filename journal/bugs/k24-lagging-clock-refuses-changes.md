# A lagging clock made topic changes fail under churn

**Status:** fixed for Kafka clients; open for a native client of the lagging broker

**Found by:** the project's own journal.

**Symptom:** A request whose issue time was older than the history of a busy shard was refused, and the message blamed the brokers.

**Cause:** Native clients already take the issue time from a broker, so the client's own clock has no effect. A broker with a lagging clock still stamped every Kafka request that it received.

**Fix:** Kafka requests get the shard's time, which a majority of its voters bounds. The message names both clocks.

**Failed attempts:** None.

**Cost:** A native client that reads its time from the lagging broker is refused, retryably, until its next reading from another one. A shard cannot tell such a request from an evicted one.

**Test:** `KafkaTopicChangeTest.createsThroughBrokerWithLaggingClock`. It failed without the fix. There was no separate reproduction.
