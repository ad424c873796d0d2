# A briefly unreadable sector drops a record's last copy

**Found by:** a model-run check, in the simulator and by reading.

**Cause:** Two steps of the store took "unreadable now" for "gone". The cleaner omitted such a chunk if garbage was urgent. An index that was built from the frames, at a start or at run time, omitted it for good, and the file was then cleaned or removed as empty.

**Fix:** The cleaner never omits a chunk of an existing replica, and keeps only the file that has it instead of all sources of the pass. An index that was built over a bad sector is provisional: it keeps its partial name, so each start rebuilds it, and its file stays.
A read that finds no chunk probes the remembered sectors, and rebuilds the index if one has recovered. A replay also adds a span for the offsets of lost frames, without which that read would search no file.

| Option for the index | Assessment |
|---|---|
| Fail the rebuild | One permanent bad sector would make the whole file unreadable. |
| Store the bad sectors in the index | A new format, for what the partial name already expresses. |
| Rebuild at each failed read | It rereads the whole file for each retry of a consumer. |

**Tests:** `DataDamageTest.cleanerKeepsOnlyFileWithDamagedChunkIfSpaceIsLow`, which replaces the test that required the omission, `readsChunkWhoseSectorWasBadDuringIndexRebuild`, `readsChunkWhoseSectorWasBadDuringIndexRebuildOfPackFile` and `readsFrameWhoseSectorWasBadDuringReplay`.

**Cost:** On a full disk, the garbage of such a file stays until its damaged replica is repaired or deleted, or, with a provisional index, until no replica overlaps it. Holes still free a final file.

## What remains

- **The sector is bad during `seal-unclean`.** In one history it recovers a minute later, and in the other never. The broker sees the same errors in both, and the operator has asked it, with `--accept-data-loss`, to let consumers pass. Once they have, the record cannot return to its offset. Test: `UnreadableReplicaTest.keepsBatchWhoseBadSectorRecoversAfterUncleanSeal`.
- **A start cannot read the header of a replica's last frame.** The replica is marked as damaged and ends earlier, because only that header says which offsets it had. A fix must extend replicas after the start, and there was no time for it. Test: `DataDamageTest.readsLastFrameOfReplicaWhoseSectorWasBadDuringReplay`.
  The last frame of the whole log equals a [torn write](../bad-sectors.md), and a file whose last frame has a damaged chunk keeps the replay's index.
