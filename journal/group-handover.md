# Groups across coordinator moves

Release 0.4 replaced this with [members in shards](group-state-in-shards.md).

## Problem

A coordinator move discarded the group. In a rolling restart of three brokers, librdkafka delivered 1,464 of 6,229 records twice, and aiokafka
stalled for 50 s; Kafka had no duplicates. In a large fleet, some broker is always moving groups.

## Where the members go

| Option | Assessment |
|---|---|
| Store the members in a shard | Not built. A group would depend on a shard that owns none of its topics (G4), or write every join to all of its topics. |
| Replicate them to the next two brokers | Not built. It would cover crashes too, but a join would wait for another broker, and a stale copy needs its own fencing. |
| Never move a group for an added broker | Not built. It needs a directory of groups, and restarts need a handover anyway. |
| The old coordinator pushes its state | Not built. A native heartbeat can reach the new coordinator first, and only a timer could tell it to wait. |
| **The new coordinator pulls, and the old one prompts it** | Chosen. There is one way to transfer, and a request that comes first triggers it. |

The state is the library's own records, compacted by key, which is what Kafka replays after a failover. They hold readings of the library's clock and
image versions, so both move with them. A classic rebalance in progress has no record. The snapshot drops the members that have left, and a
placeholder member that leaves at once restarts the rebalance.

**The offset sessions move too.** Advancing the epochs on the new coordinator would have cost a Raft entry per group and topic before the group could continue, failed for an unavailable
shard, and let a paused coordinator's outdated copy fence the real one. A moved session keeps its epoch and sequence, so a fenced copy stays fenced.
The shard then still names the old broker, on which tickets rely. An inherited group is therefore opened anew before its first commit from outside.

**A wrong guess:** that a broker which has answered "not here" settles the search, since it no longer believes that it coordinates. With eight brokers joining at
once, the simulator lost a member after passing at first: the holder had just released the group to a broker that the searching one did not know yet. A holder now names
its successor for 30 s. The seven handover tests then passed 100 seeds each.

## What each library needed

| Library | Finding | Measure |
|---|---|---|
| aiokafka | After `UNKNOWN_MEMBER_ID` it commits with generation -1, and repeats every retryable error before it joins. | That commit gets `UNKNOWN_MEMBER_ID`, as from a Kafka group that still has members. |
| aiokafka | On the previous release, a member repeated a refused ListOffsets 1,022 times at a former leader, and read nothing from that partition. | The former leader forwards it. |
| sarama | By its source, `NOT_COORDINATOR` on a heartbeat ends the session, and only a commit refreshes the coordinator. | Heartbeats are forwarded, and a stopping broker stays for two commit intervals. |
| sarama 1.22 | After one of the crashes, it dialed the dead coordinator for 2 minutes, until the run gave up. No response can change its cache. | The test application refreshes it. |
| sarama | It sleeps 2 s after each leader change: pauses of 2 to 4 s, against 0.1 to 0.8 s with a backoff of 100 ms. | None |
| kafka-python | 0 to 11 duplicates per run without a rebalance. By its source, the iterator accepts two responses for one offset, from the old and the new leader. | None |

**librdkafka and an unavailable shard.** With 2.14.1, a member was held in its assignment callback while two voters were killed.

| OffsetFetch answer | Eager member | Cooperative and KIP-848 members |
|---|---|---|
| `COORDINATOR_LOAD_IN_PROGRESS` for the group | Healthy topic after 11.6 s | Read nothing, even 20 s after the restart |
| `UNSTABLE_OFFSET_COMMIT` per partition | 10.7 s | 10.5 and 11.4 s; the affected topic resumed at its committed offset |

The second answer has offset -1000, librdkafka's "stored". By its source, it would queue -1 as "no offset" and reset the partition. The answer is
also immediate once the shard is known to be down, because the member's heartbeats wait behind it. Neither detail was measured alone.

**A librdkafka leader that meets a short outage** assigns the topic as if it had no partitions, and never corrects that. An overloaded host exposed it. With two pauses of 2.8 s
of a shard's majority, 1 of 60 starting groups stayed idle. The coordinator now makes such a leader join again: in two more runs, 13 of 120 groups
got the empty assignment, and all recovered. aiokafka has the same fault, but does not refresh its metadata for a rebalance; see [group-pauses.md](group-pauses.md).

## On an overloaded host

The first two runs were at a load of 30 to 60 on 32 cores. Three runs at a load of 100 to 130 had pauses of 1 to 4.4 s in planned moves, in the native consumer
too. Restarts, added brokers and decommissions still caused no rebalance. Twice, the return of a killed broker did:

- A sarama group left its generation. A forwarded heartbeat is now retried while brokers disagree.
- Two of the three groups that moved to the broker were lost. It loads the library with its first group, which may have blocked its loop until the other snapshots
  timed out. It now loads the library before it takes an offered group.

Both causes are guesses, since neither was reproduced. [K20](bugs/k20-unexplained-failures-under-cpu-shortage.md) has the triggers of lost groups that were found later. Also unexplained: a KIP-848 librdkafka member once repeated 2 records in a restart without a rebalance, and
once paused for 4.5 s after a killed broker returned. Other runs failed to start, because clients met leaderless shards or timed out.

A later run at a load near 50 repeated one record in a classic librdkafka member, again in a restart without a rebalance. The probable cause is in the validation of
offsets. When a second leader epoch arrives while an OffsetForLeaderEpoch request is in flight, librdkafka updates the position to validate but sends no new
request. If the earlier request's end offset is below that position, it silently seeks back. With debug logs, 24 members completed 613 validations and skipped 128, and in 3 of
those the position had advanced. No record was repeated in that run, so the cause is inferred. Answering with an unlimited end offset would avoid the seek, but was not tried: a
consumer whose position is really beyond the end would get `OFFSET_OUT_OF_RANGE` instead of moving to the end. [group-pauses.md](group-pauses.md) reproduces and fixes it.

The run that repeated the record also paused all libraries for 1.9 s when two brokers were added. Both had failed to finish their warm-up in time. The next run paused for 0.05 s, and the cause is unknown.

A rolling upgrade from the previous release skipped no record, and paused for at most 7.6 s.

## Commits and fetches

**A fetch overtook a removed member's commit.** Holding back assignments would have made every heartbeat wait for shards. Fetches now pass through the coordinator, which
first completes the topic's pending commits. A write that timed out counts as pending until a later write has fenced it.

**The first outside commit of other libraries had no ticket,** because librdkafka's admin client does not survive the refusal that follows a change of coordinator.
The shard already knew the time of the last write from its expiry time. These clients are now refused only if that write is newer than their connection. Java and
native clients keep the rule that needs no clock.

Tickets remain, since a crash still loses their order. The 45 s refusal period now follows only a crash.
