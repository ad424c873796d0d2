# The members of a group live in a shard

## Problem

After a coordinator's `kill -9`, a static and a KIP-848 Java member each skipped 100 of 100 records, and Kafka's skipped none. They had to join again, and resolved `latest` a second time.
0.3 had three partial substitutes for Kafka's group log: a [handover](group-handover.md), [copies](group-copies.md) of stable classic groups, and a hints file. Four more known issues came from those.

## Options

| Question | Options | Choice |
|---|---|---|
| Where | Every topic's shard: each would hold every assignment, and Connect has no topic. A register on three shards: a move would survive one shard's outage, at three times the memory and writes, and three failed brokers often stop two shards, so it needs a fallback too. Neither was built. | The shard of the name's hash, with a fallback to memory |
| What | One snapshot per change is quadratic in a join of many members. | Keyed records. A member is encoded only if a request has touched it, and written only if its bytes differ. |
| Large groups | Marking the entry incomplete during a write would lose the members at a crash. | Parts of 1 MiB, staged in the entry and applied with the last |
| Fencing | Resuming the stored offset epoch has no answer to a paused coordinator that advances it later. Comparing `previous_epoch`, as the copies did, loses the members if a successor crashes between its advance and its next write. | A `MembershipVersion` in each topic's entry, checked by the advance itself |
| Groups without topics | A forced rebalance at each load would break planned moves of Connect. A lease would make safety depend on a clock. | An outage marker in a second shard |
| Expiry | A wall-clock expiry would run at the first election after a long outage of the cluster. | A sweep by write number, every 30 minutes of one leadership |
| Memory | A limit of its own would raise a shard's worst case by half. | What the offsets leave of theirs. Eviction is safe, so offsets win. |
| A native member's commit sequence | Storing it costs a write per commit. Refusing old connections would close one that thousands of groups share. | The first commit after a load takes a ticket, and its sender is confirmed. |

A shard recovery removes all entries. If the recovered shard is that of a topic, its outage count can be older than before, and only the marker then shows an outdated entry.

## Wrong guesses

- **Loading on the first request is not enough.** A member that had died with its coordinator delayed a join that came much later, and a listing during a shard outage lost the group's topics, which stops Kafka Streams. The shard's leader now has orphaned groups loaded.
- **An absent entry cannot simply be written again.** A successor may have removed the last member, so a paused coordinator would bring it back. It first confirms its offset sessions.
- **The marker read had the usual timeout of 2 s.** Every load then waited that long for an unrelated shard that was down. It has 500 ms.
- **A move does not always precede the first request.** In 6 of 50 seeded runs of rolling restarts and added brokers, the new coordinator loaded a group before the old one had let go, and fenced it. No member noticed.
- **A shard that does not answer is not necessarily down.** Starting without the entry costs the members, so a broker first needs answers of other shards, and waits 20 s after its own start.

## Measurements

`dev/check-group-moves --idle-groups G --idle-members M`, with three or four brokers and the client on four cores of a 32-core host whose load average was 40 to 100. The versions alternated, and two runs
shared the cores for the first rounds, so only the last column is a clear result. The takeover columns have the slowest description of a group, in seconds.

| Size | Version | All join | One more joins | Added broker | Graceful stop | Return | `kill -9` | Groups that lost members in the kill |
|---|---|---|---|---|---|---|---|---|
| 10 members | 0.3 | 1.0 | 0.4 | not moved | 0.5 | 0.2 | 3.2 | 1 of 1 |
| | 0.4 | 0.6 | 0.3 | not moved | 0.5 | 1.4 | 3.1 | 0 |
| 1,000 members | 0.3 | 1.6, 2.7, 3.0 | 1.1, 0.3, 0.9 | not moved | 0.6, 0.5, 0.5 | 0.3, 0.4, 1.2 | 3.6, 3.7, 3.9 | 1 of 1 |
| | 0.4 | 1.3, 1.6, 2.1 | 0.3, 0.8, 0.6 | not moved | 0.4, 0.8, 0.9 | 0.7, 1.0, 1.1 | 3.1, 3.2, 3.3 | 0 |
| 10,000 groups | 0.3 | 32, 20, 17 | under 0.2 | 0.9, 1.0, 1.0 | 0.5, 0.5, 0.3 | 1.4, 0.7, 1.1 | 3.4, 3.3, 3.1 | 2,439 of 2,439 |
| | 0.4 | 21, 68, 22 | under 0.2 | 8.1, 2.2, 0.5 | 3.4, 0.3, 0.3 | 3.1, 1.9, 0.6 | 3.8, 3.6, 3.3 | 0 |

No planned move disturbed a member. A load takes six shard requests, two of them writes, where the handover took none, so it suffers more from a starved host: 8.1 s is a miss against the 1 s of a planned move.
Starting 10,000 groups at once made shard requests time out in both versions. The groups of 0.4 then ran from memory, and stored their members afterwards.

One run with ten kinds of member at 300 records/s had no rebalance and no second delivery in a planned move. The longest pause in a restart, an addition or a decommission was 0.46 s, except for sarama 1.22's own backoff.
After a `kill -9`, only sarama 1.22 joined again: it leaves its generation when a heartbeat fails.

## Checks of the tests

Disabling the topic's fence, the marker, the ticket, the orphan scan, the removal in a recovery and the wait for the write together failed 21 simulator tests, with at least one aimed at each. The marker was also disabled alone.

## Replaced tests

| Test | Before | Now |
|---|---|---|
| `GroupCopyTest` | The remaining member is unknown after a crash | In `StoredMembersTest`: the leaver is unknown, and the other one rebalances |
| `SlowHandoverTest`, now `SlowMoveTest` | Members are lost after 25 s, at a restart of the receiver, or at its pause | They are kept. A link from the holder is blocked before the move, since no snapshot can be lost. |
| `GroupHandoverTest`, now `GroupMoveTest` | No fence in a move; the member gets a new id in a pause | No outage of stored members; a member is replaced during the pause |
| `GroupFaultTest.fencesCoordinatorAfterAnotherAdvancedEpoch` | A client's commit times out; exactly one fence | A single attempt has an unknown outcome, or after a move an unknown member; the reload is fenced too |
| `CoordinatorLossTest` | A restored member without topics cannot commit | It can. `GroupShardOutageTest` has the outdated case. |
| `KafkaMembershipTest` | Stale copies, and the memory of copies | The same removed member without a copy; `GroupWriterTest` checks that the entry is freed |
| `AbsentTopicFailoverTest` | Static members are unknown on the successor | They are known, and restart there |
| `DiscardedMemberIdTest` | A dropped member id delays no rebalance | It delays it until its timeout, and no member with the same client id is removed |
| `ExternalCommitTest`, `DelayedGroupRequestTest` | A crash loses the members | The entry is removed before the crash |
| `GroupMemoryPressureTest` | Idle groups hold their memory for a minute | They keep committing for 45 s, and must then free it sooner |

## Independent check

This is a model-run check by a model that did not write the feature. Each fix has a test that failed without it.

| Find | Cause | Fix | Test |
|---|---|---|---|
| A member that had left overwrote an acknowledged reset | The empty group took the reset while the removal of its entry was pending, for up to 2 s in an outage, and the coordinator then crashed. | Requests wait for that removal. | `GroupShardOutageTest` |
| A planned move cost the members while the shard was down or full, unlike in 0.3 | Only the shard could supply them. | `GroupTransfer` takes the records from the former coordinator. | The same |
| A restart of all brokers cost the members if their shard's voters started last | The 20 s counted from the coordinator's own start. | Each start of a broker renews them, for 2 minutes. | The same |
| A shard counted as down after 2.5 s, not 4 s | The 500 ms read of another group's marker started the outage. | The silence is measured, and any answer ends it. | `GroupWriterTest` |

Keeping the group on the former coordinator was not built: native requests and FindCoordinator go to the next one, and a stop could never complete. The transfer uses the stored format, and runs only when a load finds nothing.
A wrong guess: a first test of the staggered restart, with nine brokers in random order, also passed without the fix for 20 seeds. The kept test starts the coordinator first and the voters last.

| Run | Result |
|---|---|
| Simulator: nine brokers with random partitions, drains, restarts and member changes, 40 seeds | No member committed a range both before and after another owner. Every group converged. |
| Simulator: drain and crash with a pattern of 3,000 topics | Same epoch and assignment. With a `metadata.queue.bytes` that holds about 100 operations, the epoch rose in each move. |
| Simulator: 300 classic members, drain or crash in three phases of a rebalance | All kept their ids. The member whose first join was incomplete joined again. |
| Simulator: one stored record changed or removed, 200 seeds | No broker halted. In 19, a new member did not get all ranges, which was not traced. Only brokers write records, and Raft checksums them. |
| `dev/check-group-moves --groups 1`, and the Streams and Connect suites | Passed with the fixes |
| 10,000 groups, one run before the fixes at a load average of 40, and two after them at under 25 | Added broker 1.4, 0.5, 0.4 s; graceful stop 0.5, 0.3, 0.3 s; return 1.8, 1.5, 1.4 s |

The return misses the 1 s. In the simulator, the slowest commit in a move of 600 groups takes 18 ms, so no timeout or backoff is involved. The likely cause is the CPU time of 2,439 loads in a JVM that has just started; it was not profiled.

`GroupMoveTest` cannot assert zero fences, because any request may load a group before its holder lets go. It now requires each commit in a rolling restart or an addition to succeed in every topic, in one attempt and within 1 s, which held for 50 seeds.
The tests of a drain and of a returning coordinator during an outage now require the members to be kept. A crash has taken the drain's role in the test of a group that starts without its entry, and an eviction the outage's in that of an active holder.
