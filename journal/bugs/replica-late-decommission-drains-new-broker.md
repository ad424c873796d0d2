# A late `decommission` applied to a new broker with the same id

**Status:** fixed.

**Found by:** the model-run replica check.

**Symptom:** A delayed copy of a finished decommission left the new broker 3 in `DECOMMISSIONING`, without segments. Late copies of `drain` and
`activate` likewise undid later commands.

**Cause:** The receiver set the state of whichever process had the broker id, without a condition.

**Fix:** The receiver reads the target's `state_version`, has the sender confirm the request by a ping, and sets the state by compare-and-set. The
version starts at the process's random incarnation, and advances with every request, also one that changes nothing. A poll names its storage id, and
reports completion if that is removed.

**Failed attempts:** None.

**Cost:** Two more round trips per command. A target of an earlier release ignores the version.

**Test:** `BrokerCommandTest.lateCopyKeepsLaterActivation`, `lateActivationKeepsLaterDrain` and `pausedReceiverKeepsLaterActivation` failed without
the fix and passes with it. The original reproduction passes.
