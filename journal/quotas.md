# Quotas that slow clients down

A byte quota paused every connection of a principal until its debt was repaid, and nothing limited the size of a response. One fetch of 4 MiB
at 128 KiB/s is 32 s of debt, during which heartbeats and commits waited too.

| Option | Assessment |
|---|---|
| Cap the debt | A client then gets more than its rate by asking for large responses. |
| Refuse appends above the rate | Loses records with `acks=0`, and reorders those of producers without idempotence. |
| Let a connection read only while the principal has no debt | Connections race at each wake-up, so one can starve. |
| Cut each read to a share of 250 ms of the rate, and let its connection wait for the debt at that moment | Chosen. Connections take turns, and the debt is bounded unless single batches exceed it. |

Only appends and reads count now. The cost is that a quota no longer limits floods of other requests; the shards' queues still do.

A Kafka connection pauses when an append arrives too early, not after the one that caused the debt, so requests in between are served. The throttle time of a
fetch is at most 500 ms, because the client mutes the whole connection for it. That of an append is not limited: the Java client adds it to its request timeout.

## Results

One group consumer of each kind read a backlog in 24 ranges for 40 s, with `read.rate=128KiB` on each of three brokers and batches of about 256 KiB. The host was shared and overloaded.

| Client | Longest commit before (1 run) | After (2 runs) | Longest gap between records before | After |
|---|---|---|---|---|
| Native | 15.3 s, then a timeout and the loss of its ranges | 0.3 s | 18.9 s | 4.7 s |
| Java, classic | 17.6 s | 0.1 s | 17.6 s | 3.9 s |
| Java, KIP-848 | 14.8 s | 0.1 s | 14.8 s | 4.0 s |

Afterwards no client had an error or an additional rebalance. The gaps are one batch per data loop at that rate. With one range, the Java consumers got 132 and 134 KiB/s, and `kcat` 118,
counted from its start. The native consumer got 155, presumably because it reads sealed segments from several brokers, each with its own quota.
