# `declare-lost` excluded a running broker whose disk was only full

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** `broker declare-lost` succeeded for a ready broker with a nearly full disk, which exited and could never use its intact directory again.

**Cause:** `LossVerifier` took `refuses_segments` for a failed disk, but a full disk and the limit on stored segments also set it.

**Fix:** The refusal is lifted only by `storage_down`, or by `refuses_segments` without either of those causes.

**Failed attempts:** None.

**Cost:** A full broker whose Raft journal alone has failed must be stopped before it is declared lost. A broker of 0.1 does not report why it refuses segments.

**Test:** `BrokerCommandTest.refusesToDeclareRunningBrokerLostWhoseDiskIsFull` fails without the fix.
