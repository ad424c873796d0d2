# A measuring broker that was cut off restored its outdated estimate

**Status:** fixed

**Found by:** [a test that depended on its seed](../seed-dependent-tests.md).

**Symptom:** Broker 0 was cut off while a team was at its quota, and the team deleted its data. The partition healed during a shard outage, and the team was refused retryably until that ended.

**Cause:** The old estimate returned on two paths.

1. The check from the start of the partition had waited in its connections. Its result replaced the newer estimates, before broker 0 could ask for them.
2. The broker that had taken over got the old estimate from broker 0, and adopted it as that of another measuring broker, regardless of its timestamp.

**Fix:** A broker [pings the sender](quota-delayed-check-ends-refusal.md) before it applies a result that is over 4 s older than its stored one. A check that arrives within its timeout is younger.
A measuring broker ignores another's estimate if that is older than its last complete result, or than the stored estimates from which it started.

**Failed attempts:** Pinging for every older result doubled the round trips while two brokers measured. `countsShardWhoseLeaderHasSlowLinkToMeasuringBroker` then stored up to 244 records instead of 226.

**Cost:** One more round trip for such a check. While two brokers measure, clocks that differ by seconds cause that too. A check that was delayed on its way to a relay is still not detected.

**Test:** `QuotaOutageTest.ignoresOutdatedEstimateOfMeasuringBrokerThatWasCutOff` failed without the fix, and one case also with only its first part. 118 runs with partitions of 15 to 315 s pass. It was seen only in the simulator.
