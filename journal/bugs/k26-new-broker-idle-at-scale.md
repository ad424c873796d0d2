# K26: a new broker of a large cluster has no appends after 30 s

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** When 50 brokers joined a cluster of about 1,000, the least loaded one had no appends after 30 s.

**Cause:** Not established. A simulation of 114 + 6 brokers did not reproduce a smaller miss of the same target. See [load-balancing.md](../load-balancing.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** None yet. It was seen only on 1,000 real brokers, and no smaller case is known that shows it.
