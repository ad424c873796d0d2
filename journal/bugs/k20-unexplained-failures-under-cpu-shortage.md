# K20: unexplained failures when CPU time is short

**Status in 0.3:** partly fixed. A group keeps its members if a broker is slow during its move, but not if that broker is declared dead. The other symptoms are open.

**Status in 0.4:** A group also keeps its members if that broker is declared dead, since they are [in a shard](../group-state-in-shards.md). The other symptoms are a [known issue](../../docs/known-issues.md#every-client).

**Status in 0.5:** Two causes of the falling goodput are found and fixed: starved compilers, and false timeouts of clients behind long loop iterations. [overload.md](../overload.md) has them, and `GoodputTest` shows the second.
Whether they caused the original runs is unknown.

**Found by:** the project's own journal and test runs, and again by `dev/check-group-moves` on a busy host.

**Symptom:** Goodput fell from 129,000 to 5,000 records/s with 355 recoveries. Groups were lost in moves to a broker that had just started (GRP-4). A search by time
timed out after a power loss. In one fill, 1,858 appends failed.

**Cause:** Found only for the lost groups. For the rest, see [stability.md](../stability.md) and [endurance.md](../endurance.md). A simulated sweep added a broker, and paused either side of
the [handover](../group-handover.md), blocked their link for 0.5 to 10 s, or reset their connections, at five steps. No pause or block of up to 3 s lost a member. These faults did:

| Trigger | Mechanism | State |
|---|---|---|
| The holder answers after 4 s, but is not declared dead | The search skipped it, and the waiting heartbeats created an empty group. The 4 s assumed that a silent broker is dead by then, but gossip extends its timeouts under overload. | Fixed |
| The response is late, or its connection is reset | The holder had discarded the group, and returned the snapshot only once. | Fixed |
| The broker that has the group, or to which it is in transit, stalls until it is declared dead (3 to 4 s) | Another broker becomes the coordinator and finds no holder, as after a crash. | Open |
| The next coordinator's first connection to the holder times out | The search skips the holder. | Open |

Which of them occurred in the original runs is unknown. Three runs that added two brokers under 60 groups on one core, with 30 or 80 busy loops, lost no group; two were without the fix.

**Fix:** A release request names its search. The holder keeps the response for 30 s (`ReleaseCache`), and gives it to an equal request again. `HolderSearch` repeats a request that may have arrived
while the holder is alive, for up to 15 s. A search ends at its first snapshot, so a snapshot is still continued at most once.

**Failed attempts:** Two designs for the open triggers were rejected without being built.

- The holder resumes its retained snapshot when the receiver is declared dead. It cannot know whether the receiver has removed members or moved ranges meanwhile, because a native or KIP-848
  group writes no membership change to a shard. A removed member could commit again. This needs validated copies, as classic groups have.
- The search also waits for a broker to which it never connected. In a partial partition, every search that includes that broker would take 15 s instead of 3 s, also for groups that nobody holds.

**Cost:** Two fields in `GroupReleaseRequest`, which earlier releases ignore. A holder keeps up to a quarter of `group.memory.bytes` of responses for 30 s. If a partial partition interrupts an
established connection, the groups whose searches used it wait up to 20 s instead of 4 s.

**Test:** `SlowHandoverTest`. Five cases fail without the fix, and `keepsMembersIfReceiverIsPausedUntilDeclaredDead` is expected to fail. On real processes with `gossip.interval=1s`, a holder
got SIGSTOP for over 7 s while a drained broker was activated. Of 21 groups that moved, 10 lost their members without the fix, and none with it. The other symptoms have no test, because no trigger is known.
