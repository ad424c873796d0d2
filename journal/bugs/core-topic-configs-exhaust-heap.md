# Topics with configs exhausted the heap before any limit

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** Brokers of 256 MiB exited after about 60,000 topics with ten ordinary configs each. No create had been refused.

**Cause:** A topic counted 512 bytes whatever its name and configs, and took about 2,000 with ten configs. Adding configs to existing topics had no
limit at all.

**Fix:** `TopicTable` keeps the sum of each topic's estimate, which includes its overrides and a long name. The leader also refuses, retryably, a
change that makes a topic larger once topics and ranges take nine eighths of the shard's share. Only the leader's inputs to a command change, so
members cannot diverge.

**Failed attempts:** Rejected on paper: sharing equal config lists helps the ordinary case but bounds nothing.

**Cost:** A shard holds fewer topics that have configs, including cluster-wide defaults.

**Test:** Both tests of `TopicMemoryTest` fail without the fix. The original reproduction passes.
