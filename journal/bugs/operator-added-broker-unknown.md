# A command for a broker that had just joined got `UNKNOWN_BROKER`

**Status:** fixed

**Found by:** `ClusterCommandsTest`, once, with `broker decommission` directly after `cluster add`.

**Symptom:** `decommission`, `drain`, `activate`, `declare-lost` and `status` failed with "broker 5 is not a member", which is not retried.

**Cause:** The receiver answered from its own table, which gossip had not updated yet or a partition had frozen. By reading, it could also report the removal of an earlier broker with that id as the command's success.

**Fix:** `UnknownBrokerCheck` first asks up to 32 live members. The command fails retryably if one lists the broker. `UNKNOWN_BROKER` also needs a majority.

**Failed attempts:** The system test repeated the command, which hid the cause. That retry is removed.

**Cost:** A mistyped id or a repeated removal takes one more round trip, or 2 s if a member is silent. Without a majority, a mistyped id gets a retryable error.
In a cluster of over 33 brokers, the sample can miss a broker that few have heard of.

**Test:** Seven cases of `AddedBrokerCommandsTest` failed without the fix. The reuse of an id has no test.
