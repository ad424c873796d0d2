# A broker that accepts no new connections keeps its shards, which become unavailable

**Status in 0.3:** fixed, unless the broker can still connect to itself

**Status in 0.4:** Peers detect the fault and [degrade the broker](../gray-failures.md), which replaces the limits below, unless over a third of the brokers have it.

**Found by:** the model-run operator check, with an expired certificate on one of three brokers, and with its SYN packets dropped on an unsecured cluster.

**Symptom:** Lookups of 4 of 10 topics failed on both healthy brokers, still after 150 s, and `produce` timed out. Status reported three shards without a quorum, and named no broker.
With all TCP packets of its port dropped, or the certificate replaced in time, no lookup failed.

**Cause:** By reading: Raft and gossip continue on open connections and UDP, so no election starts. `RpcNode` closes a pooled channel after 30 s without a call, and cannot open it again.
`ForwardedLeaderRoute` needs the same kind of channel on the voter. `BrokerCertificates` checks validity only when it loads the files.

**Fix:** A leader has an open Raft connection from a majority of its voters. While a voter's pooled channel cannot connect, its calls use that connection (`FallbackChannel`), and other brokers reach the leader
through `ForwardedLeaderRoute`. A transfer of leadership was rejected, because it cannot help if all certificates expire together. Status opens a new connection to each live broker, names those that fail, and then calls no other broker safe to stop (`ConnectionCheck`).

**Cost:** Until a new connection succeeds, requests can delay Raft's heartbeats. Each status request opens up to 64 connections, so a larger cluster needs several requests for all brokers.

**Fix for ranges:** `ListenerProbe` connects to the broker's own address every 10 s. After three failures, the broker refuses segments, and so hands over its ranges. It does so only while most live brokers are usable,
because certificates can expire together. On three brokers, new segments then have two replicas.

**Limit:** A firewall that exempts the broker's own connections defeats the probe, and the broker then keeps its ranges. It always keeps its consumer groups.
With dropped SYN packets, a voter switches only after one connect timeout of 3 s. A lookup or status request in that time can still report the shard as unavailable.

**Test:** `UnconnectableBrokerTest`. Its `servesActiveRangeToNewClient` failed without the probe.
