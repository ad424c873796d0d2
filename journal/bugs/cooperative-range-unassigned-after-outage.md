# A cooperative member's range has no owner after a shard outage

**Status:** open

**Found by** the model-run check of rebalances in an outage. A cooperative librdkafka member left while its topic's shard was down. 330 s after the outage, its range was still unowned in 14 of 16 groups, and in none of the control. 0.4 had 7 of 16.

**Cause,** by reading: `findUnassignedTopics` reports only topics without any assigned range, so the range that another member has kept hides the omission.

**Test.** None yet.
