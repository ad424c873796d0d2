# Connect workers lost their member ids after a restart of all brokers

**Status in 0.3:** fixed, if the last coordinator or its successor runs again within an hour, and before the workers reach a coordinator.

**Status in 0.4:** Fixed by [members in shards](../group-state-in-shards.md), unless the shard of the group's name is down or full, which is a [known issue](../../docs/known-issues.md#kafka-consumers-and-groups).

**Found by:** a model-run check.

**Symptom:** The workers got `UNKNOWN_MEMBER_ID`, and joined as new members.

**Cause:** The group and [its copy](reports-connect-group-generation.md) were only in memory.

**Fix:** The coordinator and its successor write the copy of a group without topics to `groups.hints`, and load it at their start.

**Cost:** A stale file can restore departed members until their sessions time out, unless [a later coordinator reports their departure](groups-stale-hints-mark-recreated-topic.md). They cannot commit.

**Test:** `CoordinatorLossTest.keepsConnectMemberIdIfAllBrokersRestart` failed without the fix. A worker of Connect 4.4.0 without connectors kept its id through a kill and a stop of three brokers.
