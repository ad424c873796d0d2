# Recovery with damaged, full and lost replicas

A review with directed simulator tests found four faults that the random ones had missed, because those never lost two replicas, and
ended a full disk before anything depended on it.

| Symptom | Cause | Change | Rejected |
|---|---|---|---|
| A quiet range's last batch was unreadable for 30 minutes, and status was healthy. | It was damaged on the leader. The followers had no commit notice for it, and only sealed segments are repaired. | A damaged active replica causes a roll: the leader plans one, and a follower rejects the segment. The test reads the batch within 10 s. | Repair in place: an active segment has one writer. Commit notices alone: the damage would stay for days. |
| One lost replica and one full follower blocked a range. So did a dead leader and a full follower. | The tail needs a second copy before the seal, and only listed replicas could take it. | A spare broker copies the segment, and the seal lists it instead of the lost or the short replica (command version 3). | Sealing with one copy: a retry would then be acknowledged from one disk. A separate `UpdateReplica`: a crash between the two commands leaves the copy unlisted. |
| `seal-unclean` failed every time. | It asked the first replica that was not declared lost. Only a replica's own broker knows that it is damaged. | It asks each in turn. The intact replica also copies what a damaged one can still serve, which kept 3 of 5 records in a test. | |
| After an unclean seal, consumers skipped the reused offsets. | `OffsetForLeaderEpoch` returned the commit offset. The native consumer had no check at all. | A route lists the range's unclean seals. The Kafka listener answers from it, and the native consumer moves back. | Exact epoch ends for all seals: epochs change at each roll, so a client that commits a wrong epoch would be told of a truncation. A lookup per resubscription: a stampede at each failover. |

The last two changes, and the truncation list below, were later replaced: see [unclean-seal-gap.md](unclean-seal-gap.md).

## The double loss scenario

The simulator now loses two replicas in 5% of its seeds. The checker takes the permitted end from the surviving store, not from the seal.
Of the first 200 seeds, 18 failed in the checker itself, which did not expect a trim on a permanent topic or a trim offset above a
truncated end. Of the next 400, 118 seals dropped committed records, and one seed found the repair bug below.

Seed 9115400 later found a gap. A route's unclean seals were derived from the retained segments, and a trim to the truncated end removed
the unclean segment before a consumer at a higher offset had resubscribed. The seals now outlive their segments, at one small message per
operator action. A time limit was rejected, because a consumer can be paused for any time.

A native group commits no epoch, so a member that started later could not detect the seal. The shard holds both the range and its
committed offsets, so the seal now lowers those that have no epoch. A commit that arrives after the seal, from a member that has not yet moved
back, still stores the old position. Closing that window needs an epoch in the native consumer's records and commits, which is not built.

## Two stalls of the audit

No log of either survived, so these are reproductions with the same symptoms, not proof of the original cause.

**64 segments unrepaired for 2 minutes.** A shard leader scanned for repairs after a membership change, after a seal with an incomplete
replica, and for as long as it found work. A quiet segment whose follower is wiped has three complete replicas as far as its leader knows.
If its roll commits after the last scan, as paced rolls do on an overloaded host, nothing scans again. Now every seal and update checks its
replicas against gossip. The first guess, a leak in the two copy limiters of 32 slots each, was wrong. `DelayedRecoveryTest` failed before.

**About 20 ranges stalled for 20 s after a restart.** 20 s is only when the audit starts to warn. With the warning at 5 s, and nine brokers and
the clients on four cores, the released build stalled 13 to 38 ranges of the Kafka tail reader for 10 to 20 s in several restarts, after
the other clients had mostly resumed. In the one that the client's log was read for, the last broker's start and the elections took about 10 s. An
`OffsetForLeaderEpoch` for a range in recovery then held that broker's connection until the 4 s request timeout, because responses keep
their order, and cancelled the fetches behind it. It now answers with a retriable error after 200 ms, instead of 3.0 s in
`DelayedRecoveryTest`. 
The symptom returned in a later audit, for 37 ranges and about a minute, so that was not the whole cause. The client's log of a repeat, at a load average of 130, showed that the ranges were
not stalled but far behind, and that each got a read only every 5 s or so. A fetch session allowed four reads that miss the cache per data loop, each
from one segment, and freed them only when a fetch took the result. So all lagging ranges of one broker shared four reads per round trip, however small. The window now
doubles up to 32 while reads are small, within the same bytes. `KafkaCatchUpTest` needs 4 round trips instead of 12. The audit was not repeated under that load.

## A decommission that never ended

In seed 9111475, two brokers started on unmounted volumes and joined each other, so a record of an empty directory was in gossip. The
remounted broker was removed while it still waited to exclude that directory. The record then made the id a dead member, which a
decommission refuses. A decommission now waits for the broker's pending exclusions. Removing any dead member that seems to hold nothing was
rejected, because that declares a directory lost without the operator. If the broker learns of no such record before its removal,
`declare-lost` is still needed.
