# Memory limits

## Problem

Shards held producer state and sealed segments without limit, and neither connections nor subscriptions had a total. Every member of a
shard holds the same state, so an exhausted heap stops all of them, and again at each restart.

## Method

A program with raw sockets flooded three real brokers with 128 MiB heaps on a busy host, one run each. After each flood it took the live
heap from a class histogram, and appended 30 records through a new producer.

| Flood | Live heap of the fullest broker, from 6.5 MiB | Result |
|---|---|---|
| 9,000 connections, each with 30,000 bytes of a frame; before the limits | 29 MiB | **The broker exited** without direct memory. Buffers below 32 KiB were not counted. |
| The same with 13,000 | 35 MiB | The limit is about 10,600 clients. With the broker full, the new producer needed 112 s. |
| 14,000 connections that send nothing | 25 MiB | Appends took 50 ms. |
| 2,000,000 subscriptions | 14 MiB | 25 ms |
| 2,000 consumers that do not read, of cached and of stored records | 13 MiB | 24 ms |
| 8,000 such consumers of one range, with five commits of 20 KB | 31 MiB | 34 ms |
| 1,000,000 unread lookups of a topic with 2,000 ranges | 10 MiB | 633 ms |
| 4,800,000 new producers on 960 ranges | 45 MiB | 935,000 were admitted; 25 ms |
| Producers, 57,600 written ranges, 20,000 topics and 10,000 connections in turn; each kind limited separately | 126 MiB | **All three brokers exited.** |
| The same with 1,000 topics, and `state.bytes` | 90 MiB; 114 MiB without it at that stage | No exit. The new producer waited up to 15 s. |

A connection takes 2.5 KiB. An idle TLS connection took 2.9 KiB of heap before its `HELLO`, and counts as 8 KiB. With a limit of 1,024 file
descriptors, 3,000 silent connections caused no failed `accept`.

## Shards

| Option | Outcome |
|---|---|
| Drop producer state at the limit | Rejected: the retry of a first batch would be stored twice. |
| Refuse inside the state machine | It needs the limit in every command, and a new command version for the common case. |
| The leader refuses or rewrites a command before it proposes it | Chosen. Members cannot diverge. Only the early eviction is a new command. |
| Only a hard limit | One flooded topic would stop a shard's other topics. Above half of the budget, only ranges with more than an equal share are restricted. |
| Evict by the seal's wall-clock time | A clock jump would evict the state of live producers. The leader instead counts 10 minutes of ticks at an unchanged epoch. |

The first version refused with `OVERLOADED`. The router retries that code in the queue that all seals of the shard share, so the refusal
is now `RANGE_UNAVAILABLE`, which it returns at once. The hard limits ran only in `RangeBudgetTest`; the real floods stopped at the soft ones.

## The sum

The budgets add up to about twice the heap. Dividing them by that would make a small broker refuse loads that fit. The collector's own
figure for the live heap is current only after a full collection, and forcing one pauses the broker. `StateMemory` instead weighs existing
gauges twice a second. In the combined flood, admission stopped at 90 MiB of live heap, against a limit of 85 MiB plus the idle 6.5 MiB.

## Gaps

- A shard's limits come from its leader's heap, so segments and offsets can still exhaust a much smaller follower. New topics are refused while any voter is full.
- Limits are not per tenant. At one of them, a flood delays other clients' new producers and connections.
