# A static member's restart from KIP-848 to classic leaves partitions unread

**Status:** open.

**Found by:** the model-run check of the fixes.

**Symptom:** A group's last KIP-848 member was static, and restarted with `group.protocol=classic`. A classic member joined while it was down. In 6 of 6 librdkafka groups, 4 of 12 partitions
stayed unread for the 100 s observed, while the group was `STABLE`. If the restart came 0.5 s after the join, an older member was also fenced, in 11 of 12 groups.

**Cause:** Inferred from the symptoms: the new member waits for partitions that the stopped one has not released. The replacement converts the group with the target assignments and
without a rebalance, so the waiting member never syncs again.

**Fix:** None. Every conversion to the classic type should start a rebalance. Until then, any join or leave ends the state.

**Failed attempts:** None was built.

**Cost:** None.

**Test:** `GroupConversionTest.rebalancesWhenStaticMemberRestartsAsClassicWhileAnotherAwaitsRanges` is expected to fail. Its waiting member is a Java one. A first form with a librdkafka member
and an explicit empty assignment got a rebalance, which was not traced.
