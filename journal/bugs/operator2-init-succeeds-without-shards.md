# `cluster init` succeeded although no shard could elect a leader

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** One of six brokers was killed during the commit phase. The command and each repetition succeeded, status showed no shards and called
every broker safe to stop, and nothing named the broker.

**Cause:** A shard's first election needs every voter. The command succeeded once the live brokers had the plan, which still listed the dead one.

**Fix:** The coordinator waits up to 4 s for the shard map, and fails as soon as a voter of the plan is down or has another disk. The error names
those brokers and `declare-lost`. Without shards, status calls no broker safe to stop, and refers to the command.

**Failed attempts:** Letting a majority of founders elect was rejected: a repeated commit can recreate a replica on an old copy of a disk, which may
have voted.

**Cost:** The command returns after the first elections. The operator must still start or exclude the broker.

**Test:** `InterruptedInitializationTest` failed without the fix and passes with it. The original reproduction passes.
