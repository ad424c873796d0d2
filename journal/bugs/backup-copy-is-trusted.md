# Recovery treated a backup like the result of a crash

**Status in 0.3:** fixed, except for the undetected restores below.

**Status in 0.4:** A limit, with `--restored` (L10 of [the known losses](../known-losses.md)).

**Found by:** the model-run operator and storage checks, by reading and in restores of running brokers.

**Symptom:** After a restore from a backup of a running broker:

- A replica counted as complete although holes were punched in it during the backup, 0.2 had recycled its log file, or the tool had read a file out of order.
- The whole disk was quarantined if a log file was copied before its last frames, or a catalog page was created after the listing.
- With a page newer than the root, a replayed publication deleted its own replica, or created an empty one with base offset 0.

By reading, a pack file newer than the root could mix its chunks with those of reused segment numbers, and `N.spare` could be deleted after `N.log` had replaced it.

**Cause:** Recovery inferred a file's integrity from its tail and from the order of writes. Both hold after a crash, but not for a copy. Each earlier fix covered one more order of copying.

**Fix:** `CopyDetector` recognizes a copy by file attributes that a copy cannot preserve. Its first start verifies every live chunk and span, and treats absent frames and pages as an
older disk, which the protocol tolerates. [The format](../../docs/internals/formats/storage.md#copies-of-a-running-store) has the rules.

**Failed attempts:** An empty marker file failed `UnverifiedCopyTest`, because `DiskProbe` counted it as unreadable.
Rejected on paper: the change time as the fingerprint finds overwrites in place too, but a recursive `chown` at each mount would make every start read everything.
The device number can change at a boot. Verifying in the background needs a third replica state in the audit and the shards. Reading all log files at the upgrade from 0.2 takes days on a large broker.

**Cost:** The first start on copied files reads all live data before the broker serves, also after a move to another disk, and begins again if interrupted. This was not timed.
A file system without stable inode numbers pays that at every start. A copy with damaged frames now counts as an old disk instead of a lost one. Each store has one more file of 4 KiB, which 0.2 ignores.

**Open:** A start still checks only the tails after a restore of a backup of 0.1 or 0.2 without modification or creation times, and after an overwrite in place with preserved
times if no checkpoint followed the backup.

**Test:** All of `RestoredStoreTest`, and the two former expected failures of `TornCopyTest`, fail without the fix. `FileSystemStoreTest.detectsRestore` uses real files.
The tests of the tail also run with a rollback that preserves fingerprints. On real brokers, two `tar` copies of 0.2 with zeros inside a pack file each marked one replica
before they were ready, and neither a plain upgrade nor a later restart verified anything.
