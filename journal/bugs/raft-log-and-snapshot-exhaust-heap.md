# A full shard's Raft log and next snapshot exhaust a small heap

**Status:** fixed in a unit test; the last step was not run with a real heap.

**Found by:** the model-run check of the core.

**Symptom:** One shard held 20,519 long-named topics and 800 or more offsets with 4,000 characters of metadata, which clients kept committing. One or two of three brokers with 96 MiB
(48 MiB of heap) exited with `OutOfMemoryError`. They started again.

**Cause:** A log grew to 75% to 125% of the last snapshot, whatever heap was left, and the next snapshot is encoded in the heap. In a heap dump, the log took 11 MB when the encoder failed
halfway through a snapshot of 10 MB. Counting the log toward `state.bytes` does not help, because commits that overwrite offsets add no state and are not refused.

**Fix:** If the shards' state, their full logs and the largest snapshot would exceed twice `metadata.state.bytes`, the broker compacts at a fifth of the usual threshold. Such an early
snapshot waits until the previous one is durable. Other brokers compact as before. No format changes.

**Failed attempts:** The shorter log does not suffice for metadata of 4,000 characters that take three bytes each in UTF-8: two of three brokers exited in one run, with snapshots of 13 to 15 MiB.
With 1,300 such characters (12 MiB), none did. A full fix streams the snapshot to its file and to followers instead of holding it.

**Cost:** A broker in that state writes up to five times as many snapshots (about four times with 600 offsets). A member that was down needs a snapshot sooner.
Its transfer restarts if the leader compacts twice meanwhile. With a snapshot of about 9 MB, 1.2 MB/s of commits and a link of 2 MB/s, a follower did not catch up in 70 s (2 of 2 runs; 17 s without the fix).
At 3 MB/s it did. Postponing early snapshots while a reachable member lags let it catch up, but a leader with 96 MiB then exited with `OutOfMemoryError` in 1 of 6 runs.

On a shard at its offset limit, a Kafka offset reset can get no answer for 30 s or more, with or without this fix: the broker closes the connection at each retry.

**Test:** `LogReplicationTest.keepsShortLogWhileMemoryIsLow` fails without the lower threshold, and `encodesNoEarlySnapshotUntilPreviousOneIsDurable` without the wait.
On real processes with commits for 1,600 topics, brokers exited in 2 of 2 runs without the fix and in 0 of 4 with it, including runs that paused or killed a broker. The open case needs a real heap, and has no test.

## Non-ASCII metadata

Three brokers with 48 MiB of heap held one shard with 21,000 long-named topics. Eight clients reset 1,600 offsets with 4,000 Chinese characters of metadata for 85 s, and two brokers were paused for 6 s each.
Each step removed the cause that the previous heap dump showed.

| Build | Runs with an exit | Cause |
|---|---|---|
| 0.3 | 1 of 1: two brokers, before any pause | A character counted 2 bytes, and took 2 in the state and 3 in its snapshot. |
| The limit counts twice the UTF-8 size, from command version 5 | 2 of 2, after a pause | A follower held 10 received chunks of exactly 1 MiB, each in two regions of G1. |
| Chunks are 64 bytes smaller | 1 of 3 | A follower encoded its own snapshot while it received the leader's. |
| It accepts no chunk while it encodes | 1 of 6 | The leader encoded a snapshot while it still sent the previous one. See the next section. |

The added size counts only in the admission. In the shard's estimate, it would have pushed a broker that 0.3 had filled over its limit for segments.
`OffsetTableTest.countsMetadataByItsEncodedSizeFromVersion5`, `ShardSnapshotsTest.restoresStateThatSpansSeveralChunks` and `LogReplicationTest.receivesNoSnapshotWhileItEncodesItsOwn` cover the three steps.

In these 11 runs of 0.4, every offset reset was answered, the slowest after 19 s. The unanswered reset was thus not reproduced, and its cause is still unknown.

## Compaction during a transfer

With low memory, a leader no longer encodes a snapshot while a transfer holds chunks of another. Its log may exceed the threshold by what the transfer has released. Beyond that, the transfer drops its chunks, and continues with those of the compaction.
A stalled follower thus costs 1.2 snapshots instead of 2.2, and a transfer still ends if its link is faster than the writes. The earlier attempt postponed the compaction without that bound, and did not drop the transfer.
`LogReplicationTest.compactsBesideNoSnapshotTransferWhileMemoryIsLow` failed without the change.

Two snapshots can still share the heap if a transfer starts while the last one is being written, or while another transfer runs. Only streaming would end that.
