# A static KIP-848 member cannot restart just after its group has moved

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** Members of Java 4.4 and librdkafka 2.14 with nothing to commit restarted every 2 s. In three drains and one graceful restart, 19 of 45
got the fatal `UNRELEASED_INSTANCE_ID`. Without a move, none did.

**Cause:** The former coordinator answers the leave heartbeat with `NOT_COORDINATOR`, and the closing client does not repeat it. `GroupApis` forwards
only a classic LeaveGroup, so the instance id stays in use until its session expires.

**Possible fix:** Forward a heartbeat with a negative epoch.

**Test:** `LeaveAfterHandoverTest.admitsRestartedStaticMemberThatLeftOnFormerCoordinator` is expected to fail.
