# A broker of 0.2 was admitted after the shards had left its command version

**Status:** fixed, except during a partition.

**Found by:** the model-run operator check.

**Symptom:** The disk of the last broker of 0.2 was declared lost, and the broker started on an empty directory with 0.2. It was ready and healthy, but its shard replicas stopped
after an exception, and no message named the release.

**Cause:** A lost member does not hold back command version 4, and nothing refused a broker of 0.2 afterward. The same held for an added or downgraded broker.

**Fix:** `ReleaseAdmission` refuses a broker of 0.2 under the condition on which shard leaders raise the version. It checks synchronization, datagrams, and the registration
with which an empty directory excludes its predecessor. Both sides log the broker id and the required release. The upgrade guide names the lost disk.

**Failed attempts:** Rejected on paper: letting a lost member hold back the version. One that never returns would disable the checks of 0.3 until its decommission.

**Cost:** `SyncGossipStateRequest` has a new field, which 0.2 ignores. The refused broker keeps running without becoming ready, unless every seed refuses it. If it excluded its predecessor itself,
its own log may say only that nobody stored its record. A downgraded broker still logs the exceptions of the replicas on its disk.

**Open:** The condition comes from each broker's member table. A side of a partition that has not seen the last upgrade admits a broker of 0.2, whose replicas then stop until it is upgraded.
Preventing that needs a majority's agreement on each join.

**Test:** `ReleaseAdmissionTest`: four cases failed without the fix, and `refusesDowngradeAfterLastUpgradeOnOtherSideOfPartition` is expected to fail. In the original reproduction, release 0.2 is now refused,
and the cluster is healthy once that broker runs 0.3. On real processes, a downgrade worked before the last upgrade and was refused after it.
