# `activate` did not cancel a running decommission

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** `activate` succeeded while `decommission` ran in another shell, and the broker was removed 35 s later.

**Cause:** Each poll of the command set the state again. An activation between the last check and the exclusion was lost too.

**Fix:** A poll sets no state, and fails once the state or the disk differs. The command line marks its polls; for other clients, an unchanged
repetition on one connection is a poll. Before the exclusion, the target durably records that its removal has started, and refuses `activate` from
then on.

**Failed attempts:** None.

**Cost:** A decommission that is interrupted in its last step must be finished. One whose broker gets a new disk must be started again.

**Test:** `BrokerCommandTest.activationCancelsRunningDecommission` and `removalAndConcurrentActivationDoNotBothSucceed` failed without the fix and
passes with it. The original reproduction passes.
