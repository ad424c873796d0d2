# Classic groups across a coordinator crash

Release 0.4 replaced this with [members in shards](group-state-in-shards.md).

## Problem

A Streams count was too high after its coordinator was killed. No commit was lost: the next coordinator answered `UNKNOWN_MEMBER_ID`, so the job dropped its tasks and repeated
the records whose results it had already written. Kafka replays the members from its log, and the job notices nothing.

## Options

| Option | Assessment |
|---|---|
| Accept the commits of unknown members for a while | Not built. A member that was removed before the crash could move offsets back, and the refused heartbeat would still drop the tasks. |
| Store the members in the shards | Not built. Every topic's shard would hold every assignment. |
| Replicate them before each assignment is released | Not built. A rebalance would wait for a second broker, and an unreachable one would need an epoch change. |
| **An asynchronous copy, validated at the takeover** | Chosen. A stale or missing copy costs only the old behavior. |

The shard already stores the last commit sequence, so a membership version in its upper bits needs no new command or state. The reply to `AdvanceGroupEpoch` gained two fields.
An old shard leader omits them, as does the reply to a retry, and the members then join again.

If the coordinator crashes before the write that revokes a copy, the older generation returns. No commit of the newer one was stored, so no offset moves back, and its members are told to join again.

## Groups without a copy

| Group | Reason |
|---|---|
| With static members | In that interval, a copy would map an instance id to a replaced member, and the new instance would get the fatal `FENCED_INSTANCE_ID`. |
| KIP-848 and native | A native member's commit sequence changes with each commit, and a stale one would admit a delayed commit. KIP-848 members share groups with them. |
| Without a subscribed topic, such as Connect workers | No shard could validate the copy. |
