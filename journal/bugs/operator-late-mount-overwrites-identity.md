# A broker overwrote the identity of a volume that was mounted late

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** Two brokers started on their mount points. After the mounts, each replaced its volume's identity, and 0 of 1,000 records were readable.

**Cause:** Every file was opened by path, and only the wait for a disk replacement checked what the path led to.

**Fix:** `FileSystemDisk` resolves paths from a descriptor of the locked directory (`PinnedDirectory`), and so does the warm-up. Each operation by path also checks that
`lock` is still the locked file, which covers a restore in place. The broker polls that and exits. `IdentityFile` refuses to replace another storage id.

**Failed attempts:** None. A check alone leaves a race with the mount, and `SecureDirectoryStream` cannot create a directory.

**Cost:** One `stat` per operation by path. Deleting `lock` stops the broker. Without `/proc`, only the check applies.

**Test:** `ReplacedDirectoryTest` fails without the fix. The original reproduction passes.
