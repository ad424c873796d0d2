# One host's wrong clock stopped topic creation through every other host

**Status:** fixed

**Found by:** the model-run check of the fixes. It is a regression of the fix for [K24](k24-lagging-clock-refuses-changes.md).

**Symptom:** With six brokers on three hosts and a busy shard, a step of the clock of brokers 0 and 1 made `seglog topic create` time out through brokers 2 to 5.

**Cause:** `ClusterTimeRequest` asked the first two live members outside the local host. They were normally on one host, the same for the whole cluster, and
that one clock outvoted the local one.

**Fix:** The two peers are on different hosts. With only one other host, the second is on the local host if that has another broker. Each broker starts its search
after its own id, so two wrong hosts do not decide for the whole cluster either.

**Failed attempts:** None.

**Cost:** Two hosts have no majority, so the clients of the wrong one get its time if it has two brokers. Two wrong hosts can outvote the host that precedes them.

**Test:** `ClusterTimeRequestTest`: 5 of its 8 cases failed without the fix. The original reproduction now creates a topic through every broker in all six phases.
