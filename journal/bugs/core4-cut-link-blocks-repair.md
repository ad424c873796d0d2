# One failed link blocked repairs and decommissions

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** With the link between two live brokers down, a sealed segment that had lost a replica was never repaired. The simulator showed more: a
decommission never ended, and a range's leader never applied a config change.

**Cause:** A shard leader sent its orders and notices only directly, and a copy read its source only directly. Gossip had both brokers alive, so each
scan chose the same destination. A removed voter asked only the shard's leader whether it may delete its replica.

**Fix:** `BrokerRelay` sends those calls through a third broker while a direct ping fails and a relayed one succeeds. A removed voter also asks the
other voters in turn.

**Failed attempts:** Excluding the unreachable destination was rejected on paper: a small cluster has no other, and a replica that must complete itself
has no substitute. The first relay was dropped whenever an older direct call timed out, so a caller with one call at a time never used it.

**Cost:** The first calls still wait for one or two timeouts of 5 s. Relayed copies cross the network twice. The new message `RELAY_CALL` needs peer
protocol 3 on the relay only. `cluster status` still exits with 0 while only redundancy is reduced, as documented.

**Test:** `CutLinkRepairTest`: 8 of its cases failed without the fix. Its trim passed before too, because the client retries at another broker.
