# A late change that is its connection's first request deletes a recreated topic

**Found by:** a model-run reading of the late offset resets, which had the same cause.

**Cause:** `SendTimeBound` began when a loop adopted the connection, which is at its first request. KafkaJS and kafka-python open further connections without ApiVersions, so a delayed deletion counted as sent just now.

**Fix:** The bound begins at the accept. Test: `LateChangeInvariantTest.refusesCopyThatIsFirstRequestOfItsConnection`.

**What remains:** The [other late Kafka changes](../indistinguishable-histories.md).
