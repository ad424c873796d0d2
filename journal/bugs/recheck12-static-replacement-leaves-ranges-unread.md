# A static member's restart from KIP-848 to classic leaves partitions unread

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** A group's last KIP-848 member was static, and restarted with `group.protocol=classic`. A classic member joined while it was down. In 6 of 6 librdkafka groups, 4 of 12 partitions
stayed unread for the 100 s observed, while the group was `STABLE`. If the restart came 0.5 s after the join, an older member was also fenced, in 11 of 12 groups.

**Cause:** The new member waits for partitions that the stopped one has not released. The replacement converts the group with the target assignments and
without a rebalance, so the waiting member never syncs again.

**Fix:** [Every conversion to the classic type starts a rebalance](clients-static-downgrade-misses-added-ranges.md).

**Failed attempts:** None.

**Cost:** One rebalance per such restart.

**Test:** `GroupConversionTest.rebalancesWhenStaticMemberRestartsAsClassicWhileAnotherAwaitsRanges` failed without the fix. It used to expect a partial assignment from the
replacement's first sync, which was part of the bug, and now requires `REBALANCE_IN_PROGRESS` there. On running brokers, 12 of 12 librdkafka groups read all partitions.
