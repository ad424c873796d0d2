# A command for a broker that had just joined got `UNKNOWN_BROKER`

**Status:** fixed

**Found by:** `ClusterCommandsTest`, once, with `broker decommission` directly after `cluster add`.

**Symptom:** `decommission`, `drain`, `activate`, `declare-lost` and `status` failed with "broker 5 is not a member", which is not retried.

**Cause:** The receiver answered from its own table, which gossip had not updated yet or a partition had frozen. A minority of two also reported the removal of an earlier broker with that id as the command's success.

**Fix:** `UnknownBrokerCheck` first asks up to 32 live members. The command fails retryably if one lists the broker. `UNKNOWN_BROKER` and a repeated removal also need a majority.

The same test failed once more in 0.4, 110 ms after the new broker began to listen. `cluster add` had asked that broker, which lists itself before it has announced itself, so by our reading no witness knew it yet.
The launcher now asks only the earlier brokers.

**Failed attempts:** The system test repeated the command, which hid the cause. That retry is removed.

**Cost:** A mistyped id or a repeated removal takes one more round trip, or 2 s if a member is silent. Without a majority, both get a retryable error.
In a cluster of over 33 brokers, the sample can miss a broker that few have heard of.

**Test:** Seven cases of `AddedBrokerCommandsTest` failed without the fix. So did `refusesRepeatedRemovalRetryablyWhileMajorityIsSilent`. The reuse of an id was checked on real brokers.
