# A team can keep a third leader beside a shared topic

**Status:** ten times rarer in 0.4, and still open.

**Found by:** the model-run review of [eased tests](../eased-tests.md), which restored the case of nine brokers.

**Symptom:** 13 s into a simulated load, nine teams average more than two leaders at a third of the seeds. It costs only connections and frames.
Over seeds 1 to 60, 49e88ab3 had 21 extra leaders and e6b7da0a had 38. More seeds show no regression:

| Commit | Seeds | Seeds with extra leaders | Extra leaders per seed, with standard error |
|---|---|---|---|
| 6dd1e1fb | 1 to 200 | 69 | 0.43 ± 0.05 |
| b32a22f6 | 1 to 200 | 69 | 0.49 ± 0.06 |
| 49e88ab3 | 61 to 200 | 47 | 0.43 ± 0.06 |
| e6b7da0a | 61 to 200 | 46 | 0.39 ± 0.05 |
| 3755c5ad | 1 to 200 | 65 | 0.45 ± 0.05 |

**Cause:** `LabelResolver` relates two writers of a range once it has at most 16 writers and three repeated batches. A new range of the shared topic, with 72 writers, often meets that
by chance or by collisions in the 64-bit writer count. One team's quiet ranges then take another team's label, and are gathered on that team's leader.

**Fix:** A range relates its writers only once they have recurred as often as 16 equally active writers are expected to. That follows from the existing limit of 16, and is not fitted to a team's size.

| Required repetitions | Seeds | With extra leaders | With 9 or more late rolls |
|---|---|---|---|
| 3 | 30 | 11 | 1 |
| The expected number, at least 3 (chosen) | 90 | 3 | 3 |
| The expected number plus 3 | 30 | 2 | 4 |

The late rolls correct a leader load of 1.2 to 1.3. Their cause is not traced, and a shift of the random stream can still fail the test through them.

**Failed attempts:** Requiring one repeat per writer left no extra leaders at 40 seeds, but `gathersTeamsThatStartScattered` failed with 2.53 leaders.
Requiring it only above 8 writers left extra leaders at 6 of 200 seeds. That was not kept: the limit was fitted to the size of a simulated team, so teams of 9 to 16 writers probably gather as slowly as in the first attempt.

**Cost:** None.

**Test:** `LocalityTest.keepsEachTeamOnTwoOfNineLeadersBesideSharedTopic` runs eight seeds with the original limits on load and rolls. It was expected to fail, and now permits extra leaders at one seed.
