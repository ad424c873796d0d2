# `cluster restart` of a decommissioned broker exits with 0

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** The command reported a running broker, which exited a moment later.

**Cause:** It waited only for the listeners. A broker learns of its removal from its peers after it has bound them.

**Fix:** The command also waits until a running peer lists the broker as a member, and so sees the exit. Without a peer that answers, it returns as before.

**Cost:** One request, or 3 s if no running peer answers.

**Test:** `ClusterCommandsTest.restartsDecommissionedBrokerOnlyWithNewDataDirectory`.
