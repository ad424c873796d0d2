# Groups stop while their coordinator is cut off from the other brokers

**Status:** open.

**Found by:** the model-run kafka check.

**Symptom:** Clients still reach the isolated broker. After about 5 s, its classic and KIP-848 members get an empty assignment, and then no record and no error
until the partition heals.

**Cause:** The isolated broker considers all others dead, so `CoordinatorLocator` still selects it. It withholds every topic as in a shard outage, and keeps
answering heartbeats, so the members never look for the coordinator that the majority names.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `CoordinatorLossTest.sendsMemberOfIsolatedCoordinatorToAnotherBroker` is marked as expected to fail. It covers a classic member.
