# In a full cluster, the ranges of a stopped broker can be neither read nor trimmed

**Status:** open

**Found by:** the model-run operator check, on ext4 volumes with 1.5 GiB free.

**Symptom:** `broker status` called one of three nearly full brokers safe to stop. After its stop or kill, `consume`, `kcat` and `topic trim` failed on the ranges that it led,
although two copies were live. Topic deletion worked. With free space, the same stop failed nothing.

**Cause:** Full disks seal every active segment. `RangeLeaderAssigner.isUsable` moves an idle range only to a broker that accepts segments, so the range keeps its dead leader.

**Test:** `FullClusterReadTest` is expected to fail.
