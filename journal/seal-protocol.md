# Replication and the seal protocol

## Problem

An append must be acknowledged after two of three fsyncs, and survive any one replica's loss, including a disk that
comes back old. A lost rack must stall its ranges for under 0.5 s when killed, and 1.5 s when silent. Most batches hold
one record, so nothing may cost a message, timer or fsync per range.

## Rules

A segment has one writer, so its replicas are prefixes of one sequence. Any failure ends the segment.

1. Only the incarnations that the segment names write it. A restart is a fence that no disk rollback undoes.
2. A leader seal freezes the commit offset first, then proposes it.
3. A recovery fences replicas until all but one of the named incarnations have replied, or else until every replica
   has replied with at most one lost. It takes the longest, and has it on two disks before proposing it.
4. One compare-and-set in the shard selects the end, the producer state and the successor.

Cases that these rules left open:

- A replica that restarts with damage counts as lost, because its length may hide any number of batches. So does one
  whose tail cannot be read.
- A segment with a vacant third replica needs one fence reply, but its end still needs two disks. Sealing with one
  copy would let a retry be acknowledged for a batch that only one broker holds. The survivor copies the segment to a
  third broker, which the seal adds as a replica.
- A leader that freezes with appends in flight fails them at once with an unknown outcome. Waiting for the applied end
  would give better answers, but has no time limit while the shard is down. The retry is deduplicated either way.

## Decisions

The alternatives here were rejected by reasoning; they were not built.

**A connection is never resumed.** Catching a follower up from disk needs a second data path, and a roll already
replaces a follower for one Raft commit. The price: while a shard is down, a segment that loses both connections is
unavailable until the shard returns.

**Most fences take no memory.** A fence must never expire, and a set of all fenced segments grows with topic churn.
But a segment is opened once, on one connection, so dropping the follower's slot is a permanent fence. Only a fence
that finds neither an open nor a sealed replica is recorded, as one epoch per range.

**A broker opens only segments that it proposed.** If an old leader could open a segment for a new one, the new leader
would need a record of every segment that it has ever written, or a delayed reply could make it write one twice. A
handover therefore leaves the range idle at the new leader, which costs a second Raft commit. For the same reason a
recovery runs inside the object that would lead the range, so a loop has one proposer per range.

**A slow follower throttles, and a stopped one is dropped.** With two of three, the slowest follower falls behind
without limit at saturation. Dropping it at a byte limit would roll segments continuously; always waiting for it would
let a paused process stall everything. It pauses producers only if it has acknowledged a batch in the last 100 ms.
A saturated run of `main` on 6 brokers (487,000 records/s for 7 s) dropped no follower.

## Failover

Workload `main` at 60,000 records/s on 6 unpinned brokers. Two of them, leading 2,400 ranges, got a signal. Each row is
one run on a 32-core host that other work held at a load average of 25 to 44, so differences are only indications. No
run had a failed append or a verification error.

| Version | Signal | Longest stall |
| --- | --- | --- |
| Read the range from the shard, then fence, then propose | `SIGKILL` | 975 ms; 1,147 ms with tracing |
| Fence at once; seal notices carry the route; rolls for lost followers wait 0.5 s | `SIGKILL` | 623 ms with tracing and a profiler |
| The same | `SIGSTOP` | 1,163 ms |

The three changes were measured together. In the traces:

| Milliseconds after the connection closed, on the four survivors | Before | After |
| --- | --- | --- |
| Last fence sent | 320 to 397 | 99 to 210 |
| Last successor open | 661 to 715 | 347 to 423 |
| First roll for a lost follower | 266 to 300 | 626 to 702 |

The first version read the range first so that no working segment is fenced while its shard is down. That put the
shards' elections in series with fencing. Followers now keep the state with which the segment opened, and skip the read
if the leader's process is gone or both followers agree. Elections also ended sooner in the second trace (about 60 ms,
against 150 to 280 ms), which explains part of the gain.

The wrong guess was that round trips dominate. The connection closed 130 to 150 ms after the signal was sent. The next
400 ms had a flat profile of message building and parsing in code that had never run, 192 deoptimizations on four data
loops, and two 20 ms collections. The 0.5 s target is not met in these runs. [failover.md](failover.md) continues from here.

## Tests

`SealSafetyTest` and `DeduplicationTest` script one schedule per rule on simulated machines, with the real store and
shard state machine. Each of these edits to the source made at least the named test fail:

| Edit | Test |
| --- | --- |
| A restarted replica accepts writes | `restartedReplicaDoesNotAcceptWrites` |
| A restarted replica counts as original | `restartedReplicaDoesNotCountAsOriginal` |
| One fence reply suffices | `oneFenceReplyDoesNotSuffice` |
| Seal at the minimum length; seal without the tail copy | `sealsAtMaximumLengthAfterTailCopy` |
| The leader commits after freezing | `leaderDoesNotAcknowledgeAfterProposingSeal` |
| A follower counts before its fsync; the leader does | `replicaDoesNotAcknowledgeBeforeFsync` |
| The leader ignores rejections | `discardedBatchesOfFencedFollowersDoNotCommit` |
| Producer state keeps uncommitted batches | `storesRetryOfBatchThatTheSealExcluded` |
| A fence that precedes the opening is forgotten | `remembersFenceOfSegmentThatWasNeverOpened` |

`RandomFaultTest` passed 600 seeds (`-DseedCount=600`). A scripted test found one defect: when only the direction from
the leader to a follower was cut, the follower's heartbeats kept the leader from dropping it, and after 4 s that follower
fenced a healthy segment. A follower now stops its heartbeats when it hears nothing.
