# A DNS lookup that times out blocks the lookups of healthy brokers

**Status:** fixed

**Found by:** the model-run operator check, in which a data center failed and queries for its names got no answer.

**Symptom:** A native producer's failover took 20 s instead of 0.3 s. Two of nine `produce` commands failed with "no broker is reachable", although two bootstrap brokers were healthy.

**Cause:** `SystemHost` gives `HostResolver` one thread. The first lookup of a healthy broker's name waits behind the lookup or refresh of each failed one.

**Fix:** Each lookup runs on its own thread, and each name has at most one lookup in progress. Closing a client no longer waits for these threads.

**Cost:** Up to 256 threads during a DNS outage. Lookups beyond that number still share one thread.

**Test:** `BlockedHostLookupTest`, with the executor of `SystemHost`.
