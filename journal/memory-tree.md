# One tree for the heap

## Problem

Creating and deleting topics ended brokers with `OutOfMemoryError`, without a fault: with 64 shards and 128 MiB of heap, after about 132,000 topics.
119 MiB were live while `seglog_state_bytes` showed 4 MiB. The limit summed gauges that it looked up by name, so it covered only what someone had listed.

## What grew

Three real brokers with 16 shards. Native and Kafka clients created, altered, wrote, read through groups (native, classic and KIP-848) and deleted 49,800 topics.
The figures are from class histograms and from heap dumps, grouped by the shortest path from a root. Each is one run.

| Structure | In 0.3 | Now |
|---|---|---|
| Five change logs per shard | 4,096 entries of about 100 B each, uncounted: 17 MB | 43 B per entry, in half of the histories' share |
| Three request histories per shard | At least 4,096 entries of about 70 B each, uncounted: 9 MB | 34 B per entry, in the other half. From command version 5 the limit may be below 4,096. |
| Recent config changes | 2,048 per shard, also of deleted topics: 3 MB | Only existing topics, and counted |
| About 20 LRU caches | Each with its own cap, uncounted. The caps add up to over a third of a small heap. | A cache cannot be constructed outside the tree, which shrinks the largest first. |
| Deleted replicas in the store's list of changes | 176 B each until a checkpoint, uncounted. Deletions forced no checkpoint. | Counted, and they force one. |
| Unloaded ranges in the maintenance queue and the traffic meter | Up to 15 s, uncounted | Released at once |
| Idle groups | Counted, but they kept 2.4 KB per deleted topic for a minute. At `group.memory.bytes`, new groups waited for over 20 s. | They unload after 10 s once half of the limit is in use. |
| Fences of segments that were not open | Uncounted, and never freed | Counted, and still never freed. Churn of 8,000 written topics without faults left none. |
| Compaction index | A sixth of the heap, beside all state | Counted, and limited to what state leaves |

I first expected the histories to be the whole answer. They were 29 of the 53 MB. The deleted replicas and unloaded ranges showed only in the test that compares the heap with the tree.

## Options

| Option | Outcome |
|---|---|
| Count the histories toward `state.bytes` | Rejected. Churn would end in refusals, and a broker that 0.3 had filled would pass its segment limit at its first start. |
| Only lower the entry limits | At 128 MiB, half the window for the same bytes. A short window refuses valid requests. |
| Rows in one `long[]`, as a binary heap with an open-addressing index | Chosen: under half the bytes. The eviction order is unchanged, so old logs replay as before. |
| Accounts that every owner updates | Rejected: a shared write for each range and producer on the append path. |
| The tree polls sizes that the owners keep anyway | Chosen. A sample twice a second, as before. Requests and groups, which must refuse before they allocate, keep their reservations as sources of the tree. |
| Scale all budgets so that they add up | Rejected, as in [memory-limits.md](memory-limits.md): filled brokers would not start. Only the five top shares add up; the caps within a share overlap. |
| A fixed share for caches | A 48th of the heap would starve them on an empty broker. They borrow half of the unused state instead. |

Of the 13 budgets that seemed to sum to 2.2 heaps, five size direct memory, which has a limit of its own. `FrameMemory`, `ReadMemory` and `ConnectionMemory` guard that memory, each with another policy
(queue, drop, close), and stay outside the tree. So do the per-shard rules of `ShardCapacity`, `RangeBudget` and `RangeReserve`: they divide one node among shards and ranges.
Most `_DIVISOR` constants are not about memory.

A replicated history must fit its smallest voter, so brokers gossip their share, and the leader takes the minimum.

## The comparison test

`HeapAccountingTest` first failed with -143 and -220 B per topic: the estimates of caches and groups are upper bounds, and their margins would have hidden an omission.
It now empties the caches and waits until the groups unload. The remaining error is -6 B per topic and broker, against a limit of 48.
With the deleted replicas left out of the tree, it fails with 176 B. It takes about 90 s, of which it waits for 60.

## Results

One run each, with 128 MiB of heap on a busy host.

| Check | Result |
|---|---|
| Kafka's admin client creates, alters and deletes topics, with 64 shards | 275,200 topics without a failed call; 0.3 ended after about 132,000 |
| 68,800 topics churn, and then written ranges fill the brokers | 49,152 ranges, and no exit |
| 0.3 fills the brokers with 49,152 written ranges, and is killed | 0.4 starts, and serves appends, reads and a delete |

## Limits that remain

- The shares leave no room for the collector. It comes from the margins of the estimates, and from requests, which rarely take their quarter.
- Existing state may exceed its share by up to a quarter, at the expense of requests.
- On a full broker, the caches together get a 48th of the heap. They include the records by which a broker recognizes KafkaJS's resent batches.
- A fence cannot expire, because the opening that it excludes may be delayed for any time. 80 B remain for each range whose fence raced with its seal or deletion, until a restart.

## Replaced tests

`StateMemoryTest` became `MemoryLimitsTest`, with the same three cases. Four simulator tests that added to a gauge by name now add the same bytes to the tree.

## A failure of the comparison test

`HeapAccountingTest` failed once on 5ab669c4, with an error of 1,477 KB against a limit of 864. Six instrumented runs took eight samples each, 400 ms apart. One of the 48 was 2,089 KB above
the next, which is one heap region of 2 MiB. The other 47 had errors of -185 to -412 KB. What occupies that region was not traced. Each measurement is now the least of three samples,
and the limits are unchanged. Nobody else has checked that change.

## What `HeapAccountingTest` measured besides the brokers

After the store's flat frames, it failed once with 914 KB against its limit of 864 KB, and then passed with 845 KB. Class histograms and heap dumps divided the 845 KB: 377 KB were filler objects of the
collector, and about 300 KB the static map in which Kafka's producer keeps a compression ratio per topic. The new frame arrays took 80 KB, which do not grow with the topics.
The test now fills that map before its first sample. Its limits are unchanged.

## The test now counts live objects

It failed a third time, with 1,612 KB. The used heap after a full collection includes the dead objects that G1 leaves in dense regions, and that gap grows with everything else in the JVM.

| JVM | Gap between the used heap and the live objects, at four times of a run |
|---|---|
| Only this test, four runs | 213 to 925 KB |
| After `ArchitectureTest`, two runs | 1,915 to 3,152 KB. It moved by up to 863 KB within a run, and the limit is 864. |

The test now sums a class histogram without the filler objects, with the same limits, and names the classes if it fails. Heap dumps showed nothing uncounted that grows with the topics.
The largest uncounted part, 176 KB, is the hash tables of emptied caches, which keep the size of their peak.
With six test JVMs and their brokers on four cores it took up to 270 s, so its timeout, which only ends a hang, rose from 5 to 15 minutes.
