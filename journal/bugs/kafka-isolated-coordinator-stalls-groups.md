# Groups stop while their coordinator is cut off from the other brokers

**Status:** fixed.

**Found by:** the model-run kafka check.

**Symptom:** Clients still reach the isolated broker. After about 5 s, its classic and KIP-848 members get an empty assignment, and then no record and no error
until the partition heals.

**Cause:** The isolated broker considers all others dead, so `CoordinatorLocator` still selects it. It withholds every topic as in a shard outage, and keeps
answering heartbeats, so the members never look for the coordinator that the majority names.

**Fix:** `IsolationDetector` reports when a broker sees neither a majority of the brokers nor a quorum of any shard. It then answers members' requests, commits
and offset fetches with `NOT_COORDINATOR`, and closes a connection after FindCoordinator, so that the client asks another broker. The last broker of a crashed
cluster looks the same, so sessions do not expire meanwhile.

**Failed attempts:** None was built. The minority alone was rejected as the criterion, because it would stop the groups of a shard that survives the loss of
half the brokers.

**Cost:** A minority that holds the quorum of a shard keeps its groups, and withholds the topics of the other shards.

**Test:** `CoordinatorLossTest.sendsMemberOfIsolatedCoordinatorToAnotherBroker` failed without the fix. `movesNativeMembersOfIsolatedCoordinator` and
`suspendsSessionTimeoutWhileCoordinatorIsIsolated` cover the rest.
