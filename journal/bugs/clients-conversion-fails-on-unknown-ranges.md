# The first KIP-848 member fails if a classic assignment has unknown ranges

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** Java's KIP-848 consumer gets a fatal `UNKNOWN_SERVER_ERROR`, and a native member `INVALID_REQUEST`. That happened in 10 of 20 groups that were rebalancing just after
their topic grew, and in 0 of 20 without the growth. After a recreation with fewer ranges beside a slow classic member, 6 of 6 new members read nothing.

**Cause:** The conversion keeps assigned indexes beyond the range count that the coordinator knows, and the library's assignor throws "Partitions were left unassigned".
After a growth, a member that was refused during the rebalance can retry before the lookup of the leader's SyncGroup has ended.

**Fix:** `checkConvertible` refuses the conversion retryably while an assignment has such an index. After a growth, the next lookup ends the refusal.
After a recreation, the [report of absent ranges](clients-smaller-recreated-topic-blocks-rebalance.md) does.

**Failed attempts:** With the refusal alone no member failed, but after a recreation 6 of 6 still read nothing for the 45 s observed.

**Cost:** The first native or KIP-848 member waits for that lookup or rebalance.

**Test:** `ConversionRebalanceTest.returnsNoFatalErrorWhileClassicAssignmentHasUnknownRanges` and `convertsGroupOnceClassicAssignmentHasNoUnknownRange` failed without the fix.
In the original reproduction no member fails, and after a recreation 6 of 6 read within 12 s.
