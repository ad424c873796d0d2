# A client on a slow host replaced all its connections, for up to 34 s

**Found by** the traces of the slowest appends [at 1,000 brokers](../hosts-0.5.md). While brokers left a cluster of 0.4, one generator's appends waited for 34 s, and another's for 18 s, on unrelated leaders and shards.
The first one's host was losing 65% of its CPU time, and had carried its load until then. For those 34 s it sent 25,000 to 62,000 packets per second instead of 22,000, and resent up to 3,000 instead of 60.
The untraced 34 s of [the earlier run](../hosts-0.4.md) also hit at most two generators.

**Cause.** Each link judged its broker alone. Once the client's own round trips exceeded 0.6 s, it closed all connections, dialed the followers, subscribed to its ranges again, and looked up every topic. That load kept the round trips long.
The limit grew only after a false alarm had been proven, which needs a new connection to be answered in time. This mechanism is reproduced in the simulator; that it was the one on that host follows only from the packet counts.

**Fix.** When pings to two brokers are overdue, `PathDelayMonitor` pings three others. All limits grow by twice the fastest answer, or twice the wait for it.

**Test.** `SlowClientHostTest`, with 12 brokers and 400 ranges, at eight seeds:

| | Before | After |
|---|---|---|
| Round trips of 1 s for 8 s: longest append | 8.6 to 8.8 s | 1.0 s |
| Connections closed | 55 to 77 | 0 to 2 |
| The data center of all its readers' replicas goes silent: longest read | 0.71 to 0.88 s, once 2.4 | 0.71 to 0.86 s, once 2.4 |

| Option | Outcome |
|---|---|
| Keep a link while no other link receives anything | Not built. It would delay a consumer whose whole data center has failed, and under a constant delay the busy links keep receiving. |
| Three overdue brokers start the measurement | With 2,000 ranges, up to five links had failed before the third was overdue. With two, at most three did. |

**Cost.** After the client itself was cut off for 2 s, its longest append took 2.2 to 3.2 s instead of 2.7, because it waits for TCP's retransmission. A failure of several brokers makes each of their clients open three short connections.
