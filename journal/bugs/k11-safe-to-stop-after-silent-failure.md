# Status called brokers safe to stop just after a silent failure

**Status:** fixed.

**Found by:** the project's own documents.

**Symptom:** For about a second after a broker lost power, `cluster status` was healthy and `broker status` called its peers safe to stop.

**Cause:** Only shard voters had to answer the report's own round. Every other replica counted as long as gossip listed its broker as alive.

**Fix:** Before it asks the shards, the answering broker pings every live member over UDP, up to 12 times in 1.2 s. A member whose process stays
silent is a problem, and blocks every stop.

**Failed attempts:** A TCP call to each member was rejected on paper, because of its handshakes in a large cluster.

**Cost:** One datagram exchange per member and report. A broker whose UDP link to one member is cut reports that, and calls no broker safe to stop.

**Test:** `SilentFailureTest` failed without the fix and passes with it. The bug had no script.
