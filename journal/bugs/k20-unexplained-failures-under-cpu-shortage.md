# K20: unexplained failures when CPU time is short

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** Goodput fell from 129,000 to 5,000 records/s with 355 recoveries. Groups were lost in moves to a broker that had just started. A search by time
timed out after a power loss. In one fill, 1,858 appends failed.

**Cause:** Not found. See [stability.md](../stability.md), [group-handover.md](../group-handover.md) and [endurance.md](../endurance.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** None yet. No trigger is known that repeats these failures, and the simulator charges no CPU time.
