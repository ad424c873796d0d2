# Many new producers on thousands of ranges exhausted a small heap

**Status:** fixed in the runs below. With crashes during the flood, the margin is small.

**Found by:** the model-run check of the capacity fixes.

**Symptom:** With new topics of 300 ranges, `segment.ms=2000` and 16 producers each, brokers of 96 MiB (48 MiB of heap) exited with `OutOfMemoryError` (LIM-4).
With eight such topics at a time, two of three did within 20 s, also after the fix of [the journal rewrite](journal-rewrite-exhausts-heap.md).

**Cause:** Seven kinds of memory escaped admission. Each heap dump after a partial fix showed the next.

| Memory | Measured |
|---|---|
| Each second, the count of producers was reset to that of the ranges' last visits, which dropped the latest admissions. | 46,688 producers at a limit of 32,768 |
| Followers' tables were estimated from the leader's count, at 320 bytes for all three replicas. | 444 bytes; 19 MB against an estimate of 14 MB |
| Checkpoints and waiting seals encode all tables at once, and a checkpoint was copied twice more for its write. | 3.7 MB, 2 MB, and 2.8 MB per copy |
| Raft logs, and the snapshot that replaces one | 4 MB; with one shard, also a copy of its producer state |
| During a backlog of rolls, sweeps starved the queue of age rolls. Its obsolete entries kept unloaded ranges. | 6 MB in 5,345 ranges |
| A full broker's reserve of ranges kept adding stored replicas and shard state, whose separate limits add up to more than the heap. | An estimate of 38 MB at a limit of 33 MB, and rising |
| The store's checkpoint copies every changed replica three times. | 8 MB for 23,000 replicas |

**Fix:** Tables report each change to a `ProducerUsage`, on leaders and followers, which also reserves their encoded copies. `AtomicFile` streams its payload.
`StateMemory` counts the logs, one snapshot and the store's next checkpoint, and takes no segments once the persistent state exceeds `state.bytes` by a reserve. Many new replicas force a checkpoint. `RollScheduler` drops obsolete rolls. No format changes.

**Failed attempts:** Without the followers' producer checkpoints, brokers still exited. With exact tables and logs alone, they exited after 20 s; with streamed checkpoints too, one
did after 90 s. With one shard, one exited until the snapshot was reserved, and with 150 topics created beforehand, until the store's checkpoint was. Idle ranges were suspected of keeping their producer snapshots, but do not.
Without the forced checkpoint, small records never released its reserve: at 128 MiB, with 33,000 segments and a killed broker, 3,156 of 7,000 existing ranges took no appends, against none before the reserve.
Counting logs, snapshots, checkpoints and followers' tables in full cost a tenth of the capacity: six brokers of 256 MiB that 0.2 had filled to 93% failed 335 appends. On a heap of over 72 MiB, they now first use the part beyond `state.bytes`
(`StateMemoryTest`, which failed without that). With up to a quarter of `state.bytes` for that, a flood and two crashes ended another broker of 300 MiB in 2 of 2 runs.
With a tenth, none exited in two runs, but 133 and 142 of about 152 MB were live, against 107 and 112 MB with no such part.

**Cost:** A small broker is full earlier: 16 producers per range count about 640 bytes each on three replicas, instead of 320, and a replica that changed since the last checkpoint counts twice. Beyond the reserve, existing ranges get no new segment until
memory is freed. A leader still admits producers by its own memory only, so a follower with a much smaller heap is not protected from them. Deleted replicas stay in memory, uncounted, until the next checkpoint.

**Test:** The four cases of `ProducerMemoryTest`, `LeaderMemoryTest.opensNoSegmentWhilePersistentStateExceedsItsReserve`, `reservesMemoryForCheckpointOfNewReplicas`, `releasesCheckpointReserveWithoutFurtherAppends` and `AtomicFileTest.writesLargePayloadWithoutBufferingIt`
fail without their fixes. On three real brokers, one run each, none exited: 150 s of eight topics at a time at 96, 128 and 256 MiB,
240 s on 150 existing topics at 96 MiB, and 90 s with one shard at 96 MiB. After the first run, deleting 20 topics let a new producer append.
