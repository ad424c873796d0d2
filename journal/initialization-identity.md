# An identity for each initialization

## Problem

`cluster.id` is configuration, so two groups of brokers can share it and each run `cluster init`. When they met, the shard maps merged
by term, the empty shards answered "unknown topic", and that answer permits a delete. `SecondInitializationTest` lost 48, 6 and 21 of 60
replicas on three seeds.

## Options

| Option | Result |
|---|---|
| Check an id only in the answers that permit a delete | Raft groups with equal shard ids, lost storage ids and shard maps would still mix. |
| Check an id in `Hello` | A broker that is not initialized keeps connections to both groups, and bridges them once it joins one. Closing its connections at that moment would fail the `cluster init` call that caused it. |
| **Announce the id before the first frame sent under it, and check every frame** | Chosen. It costs one volatile read per frame, covers clients with the same code, and no request type can forget it. |

The announcement is the payload of a heartbeat, because release 0.1 closes a connection on an unknown message type but ignores that payload.
A mismatch is a retryable failure: callers take a final one for a deleted topic.

## Clusters that have no id

A hash of the stored plan would need no agreement, but brokers that joined later do not have the plan, and the founders may be gone. So shard 0
commits a random id. Until [0.4](no-mixed-clusters.md), it waited until every member was upgraded, which lets an upgraded cluster refuse a second initialization by old brokers too.
Such ids are negative, so that a broker that is waiting for one does not adopt the id of a new cluster.

Two clusters that both still lack an id cannot tell each other apart. An empty data directory joins the initialization that it meets first.

A rolling upgrade of six real 0.1 brokers under the load of 0.1 clients failed no append, and left one negative id in all six directories.
