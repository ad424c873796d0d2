# A consumer stalled for five minutes once its follower refused a fetch

**Status:** fixed

**Found by:** the model-run reports check.

**Symptom:** After a drain, a seal or a trim, librdkafka 2.0.2 and KafkaJS with `client.rack` read nothing until their preferred replica expired.

**Cause:** The follower answered `NOT_LEADER_OR_FOLLOWER`. These clients refresh their metadata, find the same leader, and ask the follower again.

**Fix:** A broker in the consumer's rack names the leader as the preferred replica instead. That is the answer for every library but Java, which
leaves a follower at any error, and for fetch versions without leader hints.

**Failed attempts:** `OFFSET_OUT_OF_RANGE` is no option: KafkaJS resets its position on it.

**Cost:** None.

**Test:** `StaleReadTest.namesLeaderAsPreferredReplicaWhenFollowerCannotServe` failed without the fix. The original reproduction passes.
