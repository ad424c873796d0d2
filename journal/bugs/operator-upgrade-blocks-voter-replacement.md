# During an upgrade, a shard could not replace a voter by an older broker

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** A shard whose voters were upgraded kept a lost voter, because each broker of 0.1 that it added stopped at command version 3.

**Cause:** The leader chose the command version by the shard's members, although any broker may have to become one.

**Fix:** It chooses the version by all brokers of the cluster. Version 4 is kept in the snapshot, so a shard never returns from it.

**Failed attempts:** None.

**Cost:** New shard behavior starts only when the last broker is upgraded or declared lost. A broker of an earlier release that is added afterward cannot hold a shard.

**Test:** `CommandVersionTest`. It failed without the fix. The original reproduction now passes.
