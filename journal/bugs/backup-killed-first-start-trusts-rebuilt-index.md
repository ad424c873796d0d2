# A kill during the first start after a restore made torn replicas count as complete

**Status:** fixed

**Found by:** the model-run check of the fixes.

**Symptom:** `tar` copied three running brokers, which were then restored one at a time. Each first start was killed once it had written the index of the torn log file.
The second start marked 1 or 2 replicas as damaged instead of 5, and only 0 to 15,810 of 30,000 acknowledged records stayed readable.

**Cause:** Recovery gave a rebuilt index, which omits the absent chunks, its final name before the catalog had the damage marks. That the index was rebuilt was known only
in memory, so the second start trusted the file.

- A, a short log file in a backup of 0.2: the last chunk of a rebuilt index is always intact. This was a regression of
  [operator-torn-backup-loses-records](operator-torn-backup-loses-records.md), whose fix removed the size comparison.
- B, a recycled log file whose writer overtook `tar`: the copy has stale frames and the final tail, so its tail checksum matches. This case is older.

Pack files without a tail checksum, and indexes that were invalid instead of absent, had the same defect.

**Fix:** Recovery queries each rebuilt index as `N.partial_index`, and renames it after the catalog is durable. A start deletes such files, so it repeats an interrupted one
from the same evidence. The upgrade of a catalog of version 1 or 2 still renames at once: it validates all spans at each attempt, and must keep its progress. A file without
a tail checksum is compared with its cataloged size again, because 0.2 may have rebuilt its index.

**Failed attempts:** None. Rejected on paper: a flag in the index header changes the format, and needs a second write or makes each later start verify the file again.
The size comparison alone misses B.

**Cost:** A start that is interrupted before the renames builds those indexes again, usually at most 17. An invalid index keeps its space until the rename. A file without
a tail checksum is opened once more at a start. None of this was measured. No format changed.

**Test:** `TornCopyTest` interrupts the first start before each disk modification, by a kill and by each kind of power loss, and compares the marks with those of an
uninterrupted start. 8 of these cases fail without the fix, and so does `marksReplicasOfTruncatedFileWhoseIndexEarlierReleaseRebuilt`. The original reproduction marked
5 replicas on each broker and read 30,000 of 30,000 records, once for A and once for B. Its kill now follows the catalog, so both were also run with the kill at
`N.partial_index`, with the same result.
