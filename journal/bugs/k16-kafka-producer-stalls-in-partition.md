# K16: Kafka's Java clients stalled in a network partition

**Status:** fixed. It was reproduced with the consumer, which selects connections with the same code as the producer.

**Found by:** the project's own journal and test runs.

**Symptom:** In partitions in which it still reached the isolated brokers, the producer made no progress on some ranges for 20 to 45 s (audit seeds 8102 and
8306). With two of six real brokers cut off for 30 s, a default consumer of 36 partitions stalled for 3.9, 9.6, 2.5, 19.8 and over 30 s in five rounds.

**Cause:** `NetworkClient.leastLoadedNode` sends Metadata on a connection without requests in flight. Healthy brokers hold a fetch or an append, while an isolated one refuses each at once.
It closed the connection on a Metadata request, but the client reopened it for its partitions before the next attempt. The client's log showed 15 such attempts in a row.

**Fix:** `IsolationThrottle` sets a throttle time of 500 ms in an isolated broker's failed Produce, Fetch, ListOffsets and OffsetForLeaderEpoch responses. The client does not select a throttled connection.
The same five rounds then stalled for 2.2 to 4.7 s, which includes the failover. The producer took at most 3.0 s before and 4.0 s after, so its stall was not reproduced.

**Failed attempts:** `IsolationDetector` alone missed a broker that is cut off by itself, which still saw a live majority after 15 s. Ten gossip intervals without a datagram now count too.
A delayed ApiVersions response was rejected by reasoning: it fails once the client knows three isolated brokers.

**Cost:** A Java client's first request after a partition can wait 500 ms.

**Test:** `IsolatedBrokerThrottleTest`.
