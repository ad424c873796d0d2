# A static KIP-848 member cannot restart just after its group has moved

**Status:** fixed.

**Found by:** the model-run clients and connectors check.

**Symptom:** Members of Java 4.4 and librdkafka 2.14 with nothing to commit restarted every 2 s. In three drains and one graceful restart, 19 of 45
got the fatal `UNRELEASED_INSTANCE_ID`. Without a move, none did.

**Cause:** The former coordinator answers the leave heartbeat with `NOT_COORDINATOR`, and the closing client does not repeat it. `GroupApis` forwards
only a classic LeaveGroup, so the instance id stays in use until its session expires.

**Fix:** `LeaveForwarder` also passes on that heartbeat, and the LeaveGroup of classic Java and librdkafka members, which was lost in the same way. Java keeps
its member id when it joins again, so the coordinator accepts a leave only from the broker of the member's last heartbeat. While the holder of an instance id has
sent no heartbeat since a move, a join with that id gets `COORDINATOR_LOAD_IN_PROGRESS`. That response waits 100 ms, because Java repeats the join at once.

**Failed attempts:** With forwarding alone, 3 and 2 of 45 groups still failed in two runs. The clients' logs showed that both libraries send no leave while they look for
the next coordinator.

**Cost:** The successor of such a member waits for `group.session.timeout`. Type 230 has two more fields. A coordinator before release 0.3 does not serve it.

**Test:** `LeaveAfterHandoverTest`. Its three cases with a leave on the former coordinator failed without the fix. In three drains and a restart, none of 45 groups failed.
