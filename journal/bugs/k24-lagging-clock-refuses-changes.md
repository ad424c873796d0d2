# A lagging clock made topic changes fail under churn

**Status:** fixed

**Found by:** the project's own journal.

**Symptom:** A request whose issue time was older than the history of a busy shard was refused, and the message blamed the brokers.

**Cause:** Native clients already take the issue time from a broker, so the client's own clock has no effect. A broker with a lagging clock still stamped every Kafka request that it received.

**Fix:** Kafka requests get the shard's time, which a majority of its voters bounds. The message names both clocks.
A native client asks with `READ_CLUSTER_TIME`, for which its broker takes the median of its own clock and those of two peers.

**Failed attempts:** Rejected on paper: a new issue time after a refusal. The first attempt may have been applied and evicted, so it could run twice.

**Cost:** One round trip between brokers per client and minute. A broker that does not get both readings, or that runs an earlier release, reports its own clock.

**Test:** `KafkaTopicChangeTest.createsThroughBrokerWithLaggingClock` and `createsNativelyWhicheverBrokerHasLaggingClock` failed without the fix. There was no separate reproduction.
