# A team can keep a third leader beside a shared topic

**Status:** open.

**Found by:** the model-run review of [eased tests](../eased-tests.md), which restored the case of nine brokers.

**Symptom:** 13 s into a simulated load, the teams average 2.11 leaders instead of 2, at 4 of 8 seeds. It costs only connections and frames.

**Cause:** Not traced. The restored case passed at first, and failed once unrelated timers had shifted the random stream.

**Fix:** None.

**Failed attempts:** None.

**Cost:** None.

**Test:** `LocalityTest.keepsEachTeamOnTwoOfNineLeadersBesideSharedTopic` runs eight seeds with the original limits, and is expected to fail.
