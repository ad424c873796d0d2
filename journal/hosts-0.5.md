# Release 0.5 against 0.4 at 1,000 brokers

## Questions that one machine cannot answer

1. The [last run at this size](hosts-0.4.md) had stalls of 11 to 34 s, and no second build on its hosts. What did the slowest appends wait for, and how much of it is the code?
2. Do the changes that follow from those traces shorten the stalls on the same hosts?

The stall at a data center's return was three times as long with 1,000 brokers as with 270, and the 34 s did not show with 30. The smallest cluster is therefore the earlier one: 100 broker hosts of 4 cores, and 25 client hosts of 8.

## Four runs

There were two sets of hosts, each with a run of 0.4 and then one of the newer build. All have the [traces of the slowest appends](../docs/operating/scale.md#running-a-scenario), which 0.4 got as a patch of the scenario only.
Each run read its 7.7 million records again, without a violation or a failed operation. The recorder scraped each broker every second on the first hosts, and every 2 s on the second.

| Seconds | 0.4, first hosts | 9d0e05fc, first hosts | 0.4, second hosts | b792e529, second hosts | Goal |
|---|---|---|---|---|---|
| Longest append of the three steady phases | 3.0; 2.1; 2.3 | 3.1; 5.6; 4.8 | 3.0; 1.8; 2.0 | 0.7; 2.6; 2.0 | |
| Data center's return | 12.3 | 14.3 | 6.8 | 8.4 | 4: **missed** |
| Silent rack; its 20,000 new topics | 5.4; 7.8 | 8.8; 11.8 | 24.8; 23.9 | 4.5; 8.5 | 3; 5: **missed** |
| Stampede, native; Kafka | 8.0; 17.6 | 3.8; 15.9 | 27.7; 18.5 | 7.5; 7.8 | 3: **missed** |
| Longest append of other topics in those stampedes | 4.0; 2.6 | 2.6; 2.5 | 29.1; 16.0 | 11.6; 2.3 | |
| Longest append while 50 join; leave | 5.2; 34.1 | 3.6; 24.8 | 4.8; 3.9 | 2.9; 2.6 | Twice the steady phases' longest: met |
| All new brokers take appends; degraded at 30 s | 16; 8 | 24; 1 | 12; 4 | 17; 0 | 30: met |

Two runs of 0.4 differ by up to a factor of nine, so a single pair proves little. Only Kafka's stampede, the rack, and the appends while brokers join or leave are shorter in the last run than in both of 0.4.
The return and the native stampede show no clear gain. The scenario's own targets for the share of a new broker and for the replacement of a rack's segments are missed in all four.

## What the slowest appends waited for

| Cause | Seen in | Change |
|---|---|---|
| One client host had lost most of its CPU time, and all its clients replaced their connections | 0.4: 34 and 18 s at the decommission, 25 s at the rack, 29 s at the stampede. Each hit one generator, on unrelated leaders and shards. | [A slow client keeps its connections](bugs/slow-client-host-stalls-appends.md). The last run had no such stall. |
| One to five shards had a saturated leader, with about a quarter of a core. One applied 20 to 50 commands per second. | 9d0e05fc: 25 s at the decommission, 14 s at the return, 9 s at the rack | [Urgent operations go first](failover-queues.md), and [optional rolls wait](bugs/optional-roll-waits-for-slow-shard.md). |
| The host of a range's leader lost over half of its CPU time | b792e529: 14 s without a fault, and 68 of the 140 traced appends above 4 s at the return. The other large groups were shards 113 and 47, with 33 and 25. | None |

We had suspected fair shares, degradations, a slow relay and lookups for the 34 s. Its cause was none of them, but the client.

## The table: b792e529, with 0.4 in parentheses

| | First record in 1.3 million ranges | 25,000 records/s | Silent rack | The first 5 s of the return | 50 brokers join |
|---|---|---|---|---|---|
| **Took** | 36 s (43) | p50 35 ms, p99 408 ms (47; 569) | Stall 4.5 s (24.8) | Stall 8.4 s (6.8) | Longest 2.9 s (4.8) |
| **Limit**, [counted as before](time-at-scale.md#the-table-1000-brokers-on-1b772021) | 1 s | 5.5 ms | 0.8 s | None needed | None needed |
| Client hosts done: half; 90%; last | 31; 34; 36 s (36; 37; 43) | | 2.6; 3.8; 4.5 s (4.0; 5.1; 24.8) | 7.1; 8.1; 8.4 s (4.7; 6.4; 6.8) | 1.6; 2.3; 2.9 s (2.1; 3.2; 4.8) |
| Computing: loops; compiler and collector | 36; 11% (32; 8) | 19; 2% (25; 3) | 24; 2% (27; 3) | 39; 7% (35; 7) | 24; 3% (25; 4) |
| Sending: the loops' kernel time, and other processes | 26% (26) | 19% (23) | 24% (26) | 29% (29) | 23% (25) |
| Disk threads | 3% (3) | 6% (7) | 6% (6) | 4% (4) | 6% (6) |
| Stolen; idle | 13; 8% (15; 14) | 20; 32% (15; 25) | 15; 26% (15; 21) | 14; 6% (15; 8) | 17; 26% (14; 23) |
| A loop runs; waits for a core | 18; 55% (16; 44) | 10; 14% (13; 22) | 13; 23% (14; 32) | 19; 57% (18; 52) | 12; 21% (12; 24) |
| Brokers' CPU time, s | 7,100 (8,700) | 1,360 (1,720) | 4,190 (4,330) | | 4,890 (5,270) |
| Planned rolls, thousands | 15 (193) | 3.6 (26) | 23 (29) | | 18 (52) |
| Shard reads; commands, thousands | 3,940; 1,490 (3,760; 1,570) | 93; 15 (141; 53) | 549; 213 (1,115; 234) | | 288; 82 (476; 166) |
| Degradations | 14 (78) | 1 (8) | 19 (17) | 2 (1) | 17 (16) |

Part of the lower CPU time is the recorder's: a scrape of 0.4 allocates 20 MB.

## What stands in the way

- **The return saturates the hosts.** They are 6% idle, and a loop waits for a core three times as long as it runs. The cut side's backlog, its lookups and the catch-up of all links come at once, and the majority's appends share those cores.
- **A host that loses half of its time cannot carry its brokers.** Broker 522 was degraded about 7 s after its appends began to wait, and its handover needs its own CPU time. The longer silence limits of clients may add to that; no run separates them.
- **One loop admits a stampede,** at [0.15 to 0.4 ms per client](stampede.md). A quarter of a core needs 6 to 16 s for 10,000.
- **Without a fault, appends already take 2 to 3 s** on these hosts, so goals of 3 and 4 s leave almost nothing for the fault.
