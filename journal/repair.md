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
