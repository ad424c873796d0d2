# Waiting joins filled the request budget, and their group never formed

**Status:** fixed

**Found by:** the model-run check of the memory fixes.

**Symptom:** 110 Java consumers of 1,000 topics never completed a rebalance on brokers of 1 GiB, although the group fit `group.memory.bytes`. No release had this bug.

**Cause:** A JoinGroup of 18 KB reserved 1.3 MB to decode its subscriptions, and kept that until its response. The response waits for all members, and the
remaining members' joins needed the same memory.

**Fix:** Once the group has applied a join or a sync, and so counts its payloads, the call keeps only the estimate of its other fields.

**Failed attempts:** Rejected on paper: backpressure alone leaves the same circular wait, and a lower estimate only moves its threshold.

**Cost:** One more task on the connection's loop per join and sync.

**Test:** `RequestBackpressureTest.completesRebalanceWhoseJoinsExceedBudget` fails without the fix. The original reproduction passes.
