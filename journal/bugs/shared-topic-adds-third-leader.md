# A team can keep a third leader beside a shared topic

**Status:** open.

**Found by:** the model-run review of [eased tests](../eased-tests.md), which restored the case of nine brokers.

**Symptom:** 13 s into a simulated load, the teams average 2.11 leaders instead of 2, at 4 of 8 seeds. It costs only connections and frames.
Over seeds 1 to 60, 49e88ab3 had extra leaders at 19 seeds, 21 in all and at most 3 among the nine teams. e6b7da0a had them at 21 seeds, 38 in all and at most 5.
No commit between them changes placement, but the samples do not exclude a regression.

**Cause:** Not traced. The restored case passed at first, and failed once unrelated timers had shifted the random stream.

**Fix:** None.

**Failed attempts:** None.

**Cost:** None.

**Test:** `LocalityTest.keepsEachTeamOnTwoOfNineLeadersBesideSharedTopic` runs eight seeds with the original limits, and is expected to fail. It fails the build if the mean over the seeds reaches 2.25.
