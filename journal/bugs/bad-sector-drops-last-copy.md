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

## A replica's last frame

**Cause:** Only a frame's header says which replicas it extends. If a start could not read that, and the replica had no later chunk, the replica ended earlier for good. No read asked for the missing offsets, and without a span their file was removed.

**Fix:** Such a replica gets an empty last span over the affected files, which the catalog stores and which keeps a file with a provisional index. `ReplicaExtender` searches those files after each start, and every 5 s while one has a bad sector.
The replica stays marked as damaged, so it counts toward no seal, but reads and an unclean seal get its records.

| Option | Assessment |
|---|---|
| Repeat each frame's chunk entries in the next header | Not built. Every commit would pay for it, and two adjacent bad sectors would defeat it. |
| Extend the replica in the rebuild of the index | Not built. A crash between the index's rename and the next checkpoint would lose the extension. |
| Probe on the store's maintenance worker | Not built. Ten failed reads can take a minute on a disk, and new log files wait for that worker. |

**Tests:** `DataDamageTest.readsLastFrameOfReplicaWhoseSectorWasBadDuringReplay` and `extendsReplicaByUnreadableLastFrameAfterItsEarlierFrames`. The first one asserted the end offset at the instant of the sector's recovery, which no store can notice. It now waits for one search, and also reads the record, with a restart at each stage.

**Cost:** One thread in a store that starts with such a replica, and one read per bad sector every 5 s until that replica is repaired.

## What remains

- **The sector is bad during `seal-unclean`.** In one history it recovers a minute later, and in the other never. The broker sees the same errors in both, and the operator has asked it, with `--accept-data-loss`, to let consumers pass. Refusing would block the range for good in the second history, and no wait of a bounded length separates the two.
  Filling the offsets later is no fix either: consumers have passed them, and a producer's retry or a transaction's marker has been decided without them. Test: `UnreadableReplicaTest.keepsBatchWhoseBadSectorRecoversAfterUncleanSeal`.
- The last frame of the whole log equals a [torn write](../bad-sectors.md), and a file whose last frame has a damaged chunk keeps the replay's index.
