# K16: Kafka's Java producer stalls in a network partition

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** In partitions in which it still reached the isolated brokers, the producer made no progress on some ranges for 20 to 45 s (audit seeds 8102 and
8306). It recovered during the fault, without a wrong result.

**Cause:** Unknown. The client asks its least loaded connection for metadata, which may keep being an isolated broker. See
[promise-audit.md](../promise-audit.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** None yet. The suspected cause is the real client's choice of a connection, and the simulator does not run that client. It was not checked again on
this release.
