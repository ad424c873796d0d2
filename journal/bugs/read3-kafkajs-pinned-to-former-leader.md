# KafkaJS with a rack stalled after two leader changes

**Status:** fixed

**Found by:** the model-run check of the read fixes.

**Symptom:** After two drains, a KafkaJS consumer with `rackId` read nothing for 279 s and rejoined its group in a loop. Release 0.2 was not affected.

**Cause:** Since [an earlier fix](reports-follower-refusal-stall.md), a broker in the consumer's rack names the leader as the preferred replica, which
KafkaJS keeps for five minutes. That leader, in another rack, answered with an error after its own handover, and an error does not clear the preference.

**Fix:** Every broker names the leader if the fetch has a rack, whichever rack it is.

**Failed attempts:** None.

**Cost:** A non-Java consumer with a rack and without leader hints follows a leader change by a redirect, and learns of it only at its next metadata refresh.

**Test:** `StaleReadTest.namesLeaderAsPreferredReplicaOutsideRackOfConsumer` failed without the fix. The original reproduction passes.
