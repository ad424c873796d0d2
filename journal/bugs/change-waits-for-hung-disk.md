# `quota set` and `declare-lost` time out at a broker whose disk hangs

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** Both commands timed out if they reached the broker with the hung disk, although the other brokers could store the change.

**Cause:** `StateReplicator.persistState` awaited the local hint file before it sent the change to any other broker.

**Fix:** It writes both at once. Two copies on other brokers suffice, and the local write is awaited only if they are fewer.

**Failed attempts:** None. The same check saw `cluster status` report a healthy cluster 27 s into a hang. That did not repeat: with a stopped FUSE process,
status named the disk within 5 s, idle and under load.

**Cost:** An acknowledged change can be absent from the disk of the broker that took it. Gossip returns it.

**Test:** `BrokerCommandTest.storesExclusionOnOtherBrokersIfTheReceiversDiskHangs` failed without the fix. On real processes with a stopped FUSE mount,
`quota set` timed out before it, and both commands succeed with it.
