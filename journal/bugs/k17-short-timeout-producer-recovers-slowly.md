# K17: a Kafka producer with a short timeout recovers slowly

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** 20 s after all brokers had restarted, a producer with a timeout of 1 s still failed 318 of 2,883 appends (audit seed 8306). On a busy host, one
with a timeout of 3 s also stalled on one range beyond the pause of a shard's majority.

**Cause:** Not established. The first run shared 16 cores at a load of about 60. In eight more restarts of that build, all writers recovered after 2 to 10 s.
See [promise-audit.md](../promise-audit.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** None yet. It needs the real client, and no trigger is known that repeats it. It was not checked again on this release.
