# Repair: stateless orders, and one reconciliation loop

## Problem

Six situations leave a replica and its shard in disagreement: a follower that lagged at the seal, a missed seal, a missed delete,
damage, an old disk, and a broker that is gone. Separate code for each would have had six sets of races.

## Decision

A broker has one operation, "reconcile this segment": ask the shard, then delete, copy, or correct the shard's record, and ask
again. Every trigger only adds a segment id to its queue. One step runs per segment at a time.

The shard leader decides what needs a new replica, since only it can see that a broker's segments exist. It keeps no record of its
orders. The destination is a hash of the segment, so a repeated order, also from the next leader, reaches the broker that is
already copying.

## Options rejected, by reasoning

| Option | Why not |
|---|---|
| The leader tracks each copy, with a timeout | A copy takes from milliseconds to minutes, and each election would lose the state. |
| List the new replica first, then copy | A decommission would run on two listed copies, and a returning broker could not cancel the copy. |
| Copy, then list it as complete in one command | If that command is delayed, the destination may be told that its unlisted copy is deletable, and delete it. The late command then records a copy that does not exist. |
| The shard audits each restarted broker | A new shard leader does not know who was audited, so it would audit everyone, just after a failover. |
| An index of segments by broker in each shard | It would roughly double the 48 bytes per sealed segment. A scan reads one word per segment and classifies each distinct replica set once. |

The third row was the first design. Now a new replica is listed as incomplete and then confirms itself like any other, and an
unlisted copy is deletable only when three listed ones are complete.

## Limits that were chosen

- A data center counts as down only if it has at least two brokers. Otherwise a four-broker cluster would never repair the
  loss of a broker that is alone in its data center.
- Destinations are hashed by buckets of topics rather than per segment. Per segment, each of 1,000 brokers would open
  connections to every shard leader and to about 150 sources after one rack loss.

## Pacing small segments

`repair.rate` limits bytes, but a rack holds 160,000 mostly tiny segments. At 1,000 brokers each copy needs its own connection, disk read,
fsync and five shard operations: about 9 ms of CPU time over all hosts, estimated from their utilization.

| Orders per shard | Brokers | Repair p99, and baseline |
|---|---|---|
| 1,024 at once, every second | 1,000 | 170 ms, 73 ms |
| 200 per second, in batches of 16 per destination | 1,000 | 180 ms, 37 ms |
| 40 per second from 250 brokers on | 300 | 37 ms, 34 ms |
| The same | 1,000 | 30 ms, 24 ms |

I expected smooth pacing alone to be enough, and it was not: the hosts were saturated either way. The price of the lower rate is
a longer time with two copies. A scan also skips healthy replica sets without decoding them, so that its pages can be short.

A copy now waits for its bytes before it reads them. Waiting afterwards let each concurrent copy exceed the rate by one chunk.

## A rate that follows append latency

A fixed 32 MiB/s needs days for 94 TB, and was also split evenly over the data loops, so one large range got a fraction of it.

| Option | Outcome |
| --- | --- |
| A share of configured disk and network rates | Rejected. Nobody configures them, and they differ between hosts and hours. |
| Idle as long as each chunk took | Rejected by reasoning. A chunk's time is mostly round trips, so the bottleneck stays far below half used. |
| The store's commit time alone | Rejected. It does not see a full network or a busy loop. |
| Multiplicative increase and decrease on sampled append latency | Chosen. One append at a time is timed, so there is no cost per batch. |

The source has its own limiter, because many destinations can read from one source and none of them sees its appends. Against a model with a hard limit, the
rate stays between half and all of that limit (`RepairThrottleTest`). The real host was too busy to show that: its append p99 was mostly 10 to 28 ms before any repair, so the
rate stayed at 41 to 64 MB/s. One run began at 6 ms, and copied 137 MB/s with a p99 of 10 ms. On an idle host it reached 350 MB/s with a p99 of 16 ms, and between idle hosts 195 MB/s with 21 ms.

Two mistakes, both found on real brokers:

- A small segment first counted as 16 KiB, so the minimum rate allowed 2,000 per second. It copied 926 per second while p99 rose from 16 to 60 ms. The minimum is now 256 per second.
- Each read then counted as a new segment, and the source charged the whole chunk although a read of scattered batches returns less. Only the first read has the minimum now, and the source returns what it did not send.

The shard's pace of 200 orders per second was the limit for one large topic: 198 segments per second. It now applies only while a scan mostly repeats the last one's
orders. With the reply of `UpdateReplica` reused as the next check, that gave 490 per second, and 1,156 without a latency limit. The price of following latency: on
the busy host, 7,300 mostly small segments took 15 to 32 s instead of 10 s, with an append p99 of 17 to 47 ms instead of 44 to 62 ms.

## Audits by digest

Each loop sent one `CheckReplica` per stored replica, and had every shard scanned, hourly and after each restart: 88,610 shard reads for 29,459 segments on three brokers.

| Option | Outcome |
| --- | --- |
| A log of deletes per broker in each shard | Rejected. It is unbounded for an absent broker, and does not find what an old disk lacks. |
| One scan per shard and hour, for all brokers' digests | Rejected. Seals and deletes make the result stale within seconds. |
| A tree of digests | Not needed. A listing of one shard is about 1,200 keys at the design point. |
| An XOR per data directory, updated by each command | Chosen: 80 reads. It is derived state, so no format changes, and an old shard leader ignores the field and lists. |

The digest is per broker, since a shard does not know the loops. It only selects what to check: a delete still needs the shard's answer about that segment. Asking only the shards
of which a broker stores something was rejected, because a delayed seal can list an old disk after its first audit. Comparing the digests with those of a restored
snapshot found a defect: deleting a topic skipped an empty, uncleanly sealed segment at offset 0.

A scrub takes its rate from the stored bytes and `scrub.max.duration`. At a fixed 8 MiB/s, 94 TB took 130 days.
