# One group member halted its coordinator

**Status:** fixed

**Found by:** the model-run review check.

**Symptom:** A client id of 11,000 invalid bytes ended the broker when the group became stable. A KIP-848 topic name did the same at a handover.

**Cause:** Each invalid byte decodes to three, so the library could not encode its records again. Copies and handovers encoded them outside the
group's exception guard.

**Fix:** `RequestChecks` refuses each stored string above 32,000 bytes with `INVALID_REQUEST`. Any other exception in a snapshot or a membership
handler resets only that group, and the request is answered.

**Failed attempts:** None.

**Cost:** None.

**Test:** `GroupPayloadTest.refusesJoinThatCannotBeCopied` and `handsOverGroupAfterRefusingSubscriptionThatCannotBeEncoded` failed without the fix.
The original reproduction passes.
