# An unclean seal drops records that a surviving disk held

Two leads, both reproduced in the simulator by a model-run check.

## An unlisted broker on an empty mount point

**Trigger:** Only an interrupted recovery's copy holds two acknowledged records. Its broker restarts without its volume, and `seal-unclean` runs within a second.

**Cause:** The seal of an active segment took the new directory's empty answer for the member's. After 30 s it already refused. The seal of a sealed segment compared the storage ids.

**Fix:** Both use `UncleanRebuild.createSource`. Test: `InterruptedRecoveryTest.waitsForUnmountedVolumeThatHoldsUnlistedCopy`.

After 400 s on the empty mount point, the seal still succeeded: the new directory had replaced the old one, since no stalled segment named its broker. Any stalled segment now blocks that replacement. The test has the cases of 400 and 4,000 s.

## A bad sector that recovers

**Trigger:** Two replicas are lost, and one block of the third is unreadable for a minute. It is readable again before `seal-unclean` runs. Six records were missing, in an active and in a sealed segment.

**Wrong guess:** I expected the test to pass, because no reader remembers a bad sector.

**Cause:** Not the seal. The cleaner had sorted the log file in that minute, omitted the unreadable chunk, and deleted the file.

| Option | Assessment |
|---|---|
| Retry the pass until the chunk is readable | Not built. A permanent bad sector would be read every 10 s, and block all other cleaning. |
| Never clean such a file | Not built. It could keep a full disk full. |
| **Discard the pass, and skip its files while that replica exists, unless garbage is urgent** | Costs one pass per damage and restart, and pins at most 32 files until the repair. |

Tests: `UnreadableReplicaTest.keepsBatchWhoseBadSectorHasRecoveredBeforeUncleanSeal`, and `DataDamageTest.cleanerKeepsFileWithDamagedChunkUntilItsReplicaIsDeleted`.
That left three other ways to drop the chunk, which [a later fix](bad-sector-drops-last-copy.md) covers.
