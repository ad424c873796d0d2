# With half of the hosts gone, Java admin clients fail on healthy shards

**Status:** fixed, except for a client that also changes a topic of an unavailable shard.

**Found by:** the model-run routes and upgrades check.

**Symptom:** With two of four hosts dropping packets, changes of healthy topics took 17 to 56 s instead of 35 ms, and 2 of 10 timed out.

**Cause:** `MinorityRouting` named an unreachable controller at every second request of each connection, and each attempt to connect took 10 s or more.

**Fix:** It names one only after it has refused a change on that connection with `NOT_CONTROLLER`.

**Failed attempts:** None.

**Cost:** A refused change still delays its client's other changes.

**Test:** `IsolatedBrokerClientsTest.namesItselfInMinorityIfNoChangeWasRefused` failed without the fix.
