# A broker of 0.2 is admitted after the shards have left its command version

**Status:** removed with [mixed clusters](../no-mixed-clusters.md) in 0.4. In 0.3, open. A fix was reverted, and status now names such a broker.

**Found by:** the model-run operator check.

**Symptom:** The disk of the last broker of 0.2 was declared lost, and the broker started on an empty directory with 0.2. It was ready and healthy, but its shard replicas stopped
after an exception, and no message named the release. Nothing is lost, and the replicas recover once the broker runs 0.3.

**Cause:** A lost member does not hold back command version 4, and nothing refuses a broker of 0.2 afterward. The same holds for an added or downgraded broker.

**Fix:** None for the admission. A refusal must cover Raft as well as gossip, or make the process of 0.2 exit, and needs a majority's agreement to hold in a partition.
Shards report their command version, and a broker of 0.3 lists each live member that cannot apply it as a problem. `/readyz` and the status of that member itself come from the code of 0.2.

**Failed attempts:**

- The commit "Refuse brokers of 0.2 once no member runs it" refused their synchronization, datagrams and registration once the local member table had no member of 0.2.
  A refused broker then [led shards](native-refused-broker-leads-shards.md), a removed one [kept running](native-removed-old-broker-keeps-running.md), and
  [restarts](native-restart-admits-refused-broker.md) or a partition still admitted one. The first two fail appends, which is worse than this bug.
- Rejected on paper: making the process of 0.2 exit through gossip. It exits for a lost directory or a duplicate id, and its message would tell the operator to empty an intact directory or change the id.
- Rejected on paper: letting a lost member hold back the version. One that never returns would disable the checks of 0.3 until its decommission.

**Cost:** None.

**Test:** The six `refuses...` cases of `ReleaseAdmissionTest` are expected to fail. `EarlierReleaseStatusTest` covers the status.
