# Cold brokers let appends time out

**Status:** partly fixed.

**Found by:** the model-run final checks of 0.4.

**Symptom:** In the first seconds of the main job, on brokers with under a core each, 2,000 to 64,000 appends exceeded a delivery timeout of 10 s.

**Cause:** The launcher gave the compilers a low priority on one core, so a saturated broker stayed interpreted. Brokers with one core or with security ran no warm-up.

**Fix:** The launcher keeps the compilers' priority on one core, and every broker with a heap of 480 MiB warms up. Four brokers on two cores now fail 3 to 80 appends instead of 2,400 to 16,100.
A generator that shares the cores still fails as many as before. [overload.md](../overload.md) has the runs.

**Failed attempts:** See there.

**Cost:** Those brokers start up to 6 s later.

**Test:** `LauncherTest.lowersPriorityOfCompilersOnlyWithSeveralCores` and `WarmUpTest`. The remaining failures need real CPU time.
