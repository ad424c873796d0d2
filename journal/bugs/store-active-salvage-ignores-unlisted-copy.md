# The unclean seal of an active segment dropped the records of an unlisted copy

**Status:** fixed.

**Found by:** the model-run review of the [salvage of sealed segments](store-salvage-ignores-unlisted-copy.md), by reading. Reproduced in the simulator and on real processes.

**Symptom:** A segment's leader was lost, and the third replica lagged and had a full disk. The recovery copied the segment to a spare broker, and its own broker was lost before the seal.
`seal-unclean` then dropped two acknowledged records that the spare held, or all four if the third replica was lost too. A segment with two replicas needs no full disk for this.
On eight real brokers, with the copy interrupted after about 35 batches, consumers read 1 record without the fix, and 832 with it.

**Cause:** Only the seal lists the second copy, and the unclean seal read only listed replicas.

**Fix:** Before an unclean seal, `RecoveryAttempt` fences every member that is neither listed nor lost, and salvages their copies too. It is refused while one does not answer.
If no listed replica has a batch, the broker that runs the seal lists its own salvaged replica. A seal that can be clean asks no other broker.

**Failed attempts:** A wiped broker first listed its new directory as the only complete replica. That directory never joined, because it waits until every sealed segment has a copy on a member.
It now lists the spare, which reports itself as complete. The refusal first waited for the fence of a dead broker, which outlasts the operator's request, so the error named no broker.

**Cost and limits:** Any stopped broker or failed store delays an unclean seal, and so the range's appends, until it answers or is declared lost. No format changes.
A survivor with a full disk refuses the seal while an unlisted copy is longer, until it has space.
If the shard cannot list the copy (a broker of 0.1 remains, or a wiped replica of a two-replica segment runs the seal), the segment has no complete replica. Status then names it, and a second `seal-unclean` completes it.
A survivor of an earlier release still reads only listed replicas.

**Test:** `keepsRecordsOfUnlistedCopy` and `waitsForStoppedBrokerThatHoldsUnlistedCopy` in `InterruptedRecoveryTest`, and `SealSafetyTest.uncleanSealKeepsUnlistedCopyOfTwoReplicaSegment`, fail without the fix.
The simulator's double loss now requires the records of every broker.
