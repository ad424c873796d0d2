# An unclean seal leaves a gap

## Problem

An unclean seal can end below offsets that consumers have read. Later records got those offsets, and a consumer that resumed above the end skipped them.
The first fix listed the seals in each route and lowered committed offsets. Three positions escaped it: one that is committed while the seal happens, one with
a leader epoch that a native consumer resumes, and any position in an external store.

## Options

| Option | Outcome |
|---|---|
| An epoch in every native record, position and commit | Covers the first two. Kafka's `seek(offset)` has no epoch, and several libraries never send one. Not built. |
| Pad the surviving replica with an empty batch before the seal | If the seal then fails and a disk returns, the padded replica is the longest, and a clean recovery drops records silently. Not built. |
| The next leader writes the padding | Until it commits, old positions are out of range, and a leader of release 0.1 would not write it. Not built. |
| **The shard starts the next segment 1,000,000,000 offsets later** | Chosen. It is atomic with the seal, costs one bit per segment, and needs nothing from a position. |

A leader rolls a segment before it exceeds 1,000,000,000 records, so the gap covers whatever the lost replicas held. Kafka clients get empty batches for it, as after a compaction, and the native
consumer skips it when it lists segments. The truncation list, the epoch in `FindOffsetResponse` and the lowering of committed offsets were removed.

The costs: lag includes the gap until a consumer commits beyond it, and a native consumer of release 0.1 stops at it. A compaction pass indexes a bounded window of offsets, so it must start after a gap
instead of crossing it window by window.

## No intact replica

The seal used to extend an intact replica, and dropped the whole segment without one. It now builds a replacement of one replica, and takes each batch from any replica that can read it. Offsets that
none can read become empty batches. The store does not know where a damaged batch ends, so the search probes forward in steps of an eighth of the distance covered, and then backward batch by batch. It can miss
a readable batch only between two damaged ones, if that batch is shorter than an eighth of the damage before it. Release 0.3 [replaced that search](bugs/k05-salvage-skips-batch.md).

Filling the holes after the seal, in repair, was rejected: a sealed segment without any complete replica would be a new state for repair and health.

## A salvage whose seal is never applied

The replacement is published before the shard applies the seal. If its broker crashed in between, it returned with an intact replica, so an ordinary recovery
reached its quorum and sealed cleanly: a record was gone, with no unclean mark and no gap (`DamagedActiveSegmentTest`). This is the flaw for which padding was rejected above.

| Option | Outcome |
|---|---|
| Publish after the seal | A crash in between leaves a sealed segment whose holes no repair can fill. Not built. |
| Remember the salvage in memory | Does not cover the crash. Not built. |
| **Mark the replacement as damaged, if the original was or if it has a hole** | Chosen. It needs no new format. After the seal, repair copies the replica once more, from itself where no other can serve. |
