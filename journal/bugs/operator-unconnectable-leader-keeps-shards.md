# A broker that accepts no new connections keeps its shards, which become unavailable

**Status:** open

**Found by:** the model-run operator check, with an expired certificate on one of three brokers, and with its SYN packets dropped on an unsecured cluster.

**Symptom:** Lookups of 4 of 10 topics failed on both healthy brokers, still after 150 s, and `produce` timed out. Status reported three shards without a quorum, and named no broker.
With all TCP packets of its port dropped, or the certificate replaced in time, no lookup failed.

An added broker whose certificate lacks its host also becomes ready, and gets new ranges. Their appends fail with `AUTHENTICATION_FAILED`.

**Cause:** By reading: Raft and gossip continue on open connections and UDP, so no election starts. `RpcNode` closes a pooled channel after 30 s without a call, and cannot open it again.
`LeaderDetour` needs the same kind of channel on the voter. `BrokerCertificates` checks validity only when it loads the files, and never the host.

**Test:** None; the simulator has no TLS, and no fault that affects only new connections.
