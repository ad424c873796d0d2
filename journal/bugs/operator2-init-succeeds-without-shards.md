# `cluster init` succeeded although no shard could elect a leader

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** One of six brokers was killed during the commit phase. The command and each repetition succeeded, status showed no shards and called
every broker safe to stop, and nothing named the broker.

**Cause:** Founding voters started like restarted ones, so a shard's first election needed every voter. The command succeeded once the live brokers
had the plan, which still listed the dead one.

**Fix:** The plan lists the incarnations that ran when it was created. Such a process cannot have lost a vote of a shard that did not exist, so it
counts toward majorities at once. If too many have restarted, the coordinator fails and names the absent voters and `declare-lost`. Without shards,
status calls no broker safe to stop.

**Failed attempts:** The first version only named the broker, and left the cluster without shards. Counting every founder at once is unsafe: a
repeated commit can recreate a replica on an old copy of a disk that has voted.

**Cost:** One field in the plan. The command waits up to 4 s for the first elections.

**Test:** `InterruptedInitializationTest` failed without the fix and passes with it. The original reproduction passes.
