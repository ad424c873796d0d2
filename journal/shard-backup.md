# Shard backups, and the number of a rebuilt transaction

## Problem

A [recovery](shard-recovery.md) needed one surviving voter. Without one, the records of a shard's topics were all on disk, and nothing could serve them. A restored snapshot alone would
be worse than none, because a shard calls each replica that it does not know deletable. A backup is therefore only another `RecoverySource`, and the data replicas still decide the chains.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who captures | The leader, after a ReadIndex | A follower spares the leader a capture, but can be arbitrarily old. The Raft snapshot file is up to one log behind, and can predate a split. |
| Where the files go | To the command's host, in chunks through any broker | A path on a broker lets a client name files there, and lies on the disks whose loss is the point. |
| Which shards | The owner of hash 0, then the owner of the hash after each reply's interval | A list of ids from the shard map misses a child that starts meanwhile. In the test, 2 of 7 start times gave one file and 5 gave two. |
| An existing directory | Refused | Replacing files in place lets a backup after a bad recovery destroy the last good one, and a split narrows the parent's file before the child has one. |
| Registers | In the file, and never restored | Restoring them when all three acceptors are lost would revive revoked users, and reopen a decided transaction for a zombie's commit. |
| Missing disks | Also every directory that was ever declared lost and not removed | A survivor's configuration names its voters' directories. A backup cannot name those that joined and were replaced after it. |

**Names of later topics.** A survivor misses seconds of creations, and a backup hours. All of those would become `recovered-ID`, and each recreated name would stay with an empty
predecessor. Leaders and followers have the exact name in memory, so the inventory now reports it. Epoch floors order the topics of one name, which proves the predecessor's deletion.
The name is still lost if those brokers have restarted or unloaded the range. Storing it with the replicas would close that, at the cost of a store format change. Configs are not rebuilt, because a loop has only their effective values.

## What failed

- **A moved segment counted as deleted.** The rebuild takes a listed replica's absence as proof of retention, since a survivor that was cut off keeps replicas that others have deleted. After an old
  backup, a repair explains the absence too, and before a lost segment the start offset passed readable records. I found it by reading; `takesNoMovedSegmentOfBackupForDeleted` gives start offset 9 instead of 0 without the fix.
  My first version of that test failed with and without the fix, because its epochs were impossible.
- **A generation number was used twice.** A test destroyed all Raft files within a gossip tick of a recovery, before any broker had saved the new shard map. The coordinator now saves it at once, and a new generation also exceeds the backup's.
- **`shard recover` once exited with 0 while a range waited.** It waited for the failure detector of the answering broker, but the shard's leader counts stalled ranges by its own view. The health now
  names the brokers that its scan found suspected. The logs of that run do not show liveness, so this cause is inferred from the code. That left a lost broker which neither suspected, so the test below replaced it.

## A version 1 transaction without its BEGIN

Stored batches [now name their transaction](range-transactions.md#the-offset-of-begin), which has replaced the rules of this section.

The suspicion was right. A version 1 batch names only an epoch, which many transactions share. If the rebuild's scan started after the `BEGIN`, it took the epoch's first number, or that of an entry
that was open in the source. The range then got *that* transaction's outcome, and a `read_committed` consumer received a record of an undecided one. A trim suffices, and no disk need be lost.

| Option | Assessment |
|---|---|
| Hide all such records, as an unclean seal does | After a backup, retention leaves a gap in most ranges. Each open version 2 transaction there would be hidden, and then commit. |
| Read the register during the recovery | Its shards may be the ones that are down. |
| Mark version 1 batches when they are appended | Exact, but it changes stored batches and their checksums on the append path. |
| Mark the entry, and let the register decide later (chosen) | The register keeps the last number that a version 1 producer has begun. If that is not above the entry's, the number is exact, so always in version 2. |

In the remaining case the transaction commits only if every candidate has, and an open candidate is fenced, so that no commit succeeds after its records are hidden. A committed transaction
without a marker can still be hidden if an earlier one of its epoch aborted. That needs a missing `BEGIN` and a missing marker.

The same tests found a second fault. A gap at the *end* of a rebuilt range did not mark its open transactions, so a version 1 batch joined one whose marker might be on the lost disks.

With two of a register's three shards recovered from backups that predate the outcomes, commits, aborts, fences and pending offsets held in both versions. With all three, the ids vanish, and a zombie's commit fails.

## Measurements

Five brokers and one shard on four cores of a busy host. A client read the state five times while another thread repeated a lookup in that shard, which passes through the capturing loop.

| Shard | Capture, encoding and first chunk | Other chunks | Slowest lookup during the read | The same in the second before |
|---|---|---|---|---|
| 100 ranges, 9 KB | 4 to 6 ms (first read 83) | | 1 to 3 ms (61) | 6 to 8 ms |
| 10,000 ranges, about 85,000 segments, 3.5 MB | 41 to 63 ms (117) | 13 to 17 ms | 9 to 12 ms (51) | 8 to 10 ms |
| 10,000 ranges, 135,000 segments, 5.3 MB | 48 to 67 ms (153) | 20 to 27 ms | 6 to 13 ms (96) | 7 to 14 ms |

The first read is slow also for the smallest shard, and the brokers had served three backups by then, so I attribute it to class loading in the client. I did not trace that.

Of the 14 s for the second shard's recovery, the attempt took 3.4 s. Each poll without a quorum waits 1.5 s, and an upload needs two. About 6 s followed the election, while the command waited for the restarted brokers' active segments.
The third shard took 22 s, including the start of its three brokers. With three of five whole disks deleted, the first took 5.1 s, and exited with 75 for the segments that only those disks held.
A shard of the design point, with 1.6 million segments and 55 MB, was not measured: the load rolled only about 1,200 segments a second.

`ShardBackupTest.servesEveryStoredRecordAfterLossOfAllVoters` passed 60 seeds.

## Independent test

| Question | Result |
|---|---|
| A backup that predates an earlier recovery, whose missing disks have returned | **Records were hidden.** Their replicas reach into that recovery's gap, so its rest is no multiple of the gap size. With all disks back, it became a lost segment of almost a billion offsets, in 6 of 12 simulated ranges. With one disk still missing, it counted as retention, and the start offset passed every earlier record without a message. `RecoveryGaps` now finds such a gap from the rise in epochs. |
| Does the output say what is hidden? | It did not. It now names every range with stored records that are not served, and counts the transactions without a known start or end. |
| A topic that the backup knows as deleted or replaced, and that an earlier recovery from an older source had revived | Its replicas were deletable at once. They are now kept and reported. |
| Exit status 0 while a range waits | The result depended on the failure detector. The answering broker now pings the missing brokers, and the scan counts the silent ones as down, so the command waits for no gossip. The test uses a gossip interval of 5 s too. |
| A later topic whose last ranges have no surviving replica | It kept its name with fewer ranges, so running keyed producers would have mapped their keys differently. `servesEveryStoredRecordAfterSurvivorsMissCleanup` showed it at seed 3012. A `RangeState` now has the range count, which the inventory reports with the name. |
| A later topic under `retention.bytes=1` as the cluster's default | It lost no record after `resume-cleanup`, since defaults apply only to a creation. A compacted one stays readable, and is no longer compacted. The output now says so. |
| A committed version 1 transaction without `BEGIN` and marker | Still hidden if another of its epoch aborted, because nothing tells the two apart. It is now counted in the output. |

A remainder below half a gap still counts as a lost segment. Taking every remainder after a recovery for a gap would cut up to a billion stored offsets off a range that has lost one segment.

A synthetic shard with 9,600 ranges, 1.6 million segments and 49 MB, with the inventories of 37 of 40 brokers, in one process on a busy host, three times:

| Capture | Encoding | Decoding | Rebuilding the chains | The new snapshot |
|---|---|---|---|---|
| 2 to 23 ms | 0.14 to 0.27 s | 0.34 to 0.47 s | 6.1 to 7.5 s | 0.34 to 0.66 s |

Not checked: that size on real processes, the producer scans of an old backup of a busy shard, and the file handling beyond the existing tests.
