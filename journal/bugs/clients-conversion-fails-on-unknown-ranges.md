# The first KIP-848 member fails if a classic assignment has unknown ranges

**Status:** open.

**Found by:** the model-run client check.

**Symptom:** Java's KIP-848 consumer gets a fatal `UNKNOWN_SERVER_ERROR`, and a native member `INVALID_REQUEST`. That happened in 10 of 20 groups that were rebalancing just after
their topic grew, and in 0 of 20 without the growth. After a recreation with fewer ranges beside a slow classic member, 6 of 6 new members read nothing.

**Cause:** The conversion keeps assigned indexes beyond the range count that the coordinator knows, and the library's assignor throws "Partitions were left unassigned".
After a growth, a member that was refused during the rebalance can retry before the lookup of the leader's SyncGroup has ended.

**Proposed fix:** Refuse the conversion retryably in `checkConvertible` while an assignment has such an index, and
[tell the leader of surplus ranges](clients-smaller-recreated-topic-blocks-rebalance.md) so that the refusal ends. With both changes, no member failed.

**Test:** `ConversionRebalanceTest.returnsNoFatalErrorWhileClassicAssignmentHasUnknownRanges` is expected to fail.
