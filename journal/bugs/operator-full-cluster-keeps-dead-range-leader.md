# In a full cluster, the ranges of a stopped broker can be neither read nor trimmed

**Status:** fixed

**Found by:** the model-run operator check, on ext4 volumes with 1.5 GiB free.

**Symptom:** `broker status` called one of three nearly full brokers safe to stop. After its stop or kill, `consume`, `kcat` and `topic trim` failed on the ranges that it led,
although two copies were live. Topic deletion worked. With free space, the same stop failed nothing.

**Cause:** Full disks seal every active segment. `RangeLeaderAssigner.isUsable` moves an idle range only to a broker that accepts segments, so the range keeps its dead leader.

**Fix:** If no broker accepts segments, the idle ranges of a failed leader move to live, active brokers whose storage works. A full leader that is alive keeps its ranges, so they do not move at each lookup.

**Cost:** Such a range moves a second time if another broker gets space first.

**Test:** `FullClusterReadTest`.
