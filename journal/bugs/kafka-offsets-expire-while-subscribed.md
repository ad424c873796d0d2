# Offsets expired while a member subscribed to their topic

**Status:** fixed

**Found by:** the model-run kafka check.

**Symptom:** A KafkaJS 2.1 group lost its offsets after `group.offset.retention` without records, and then skipped records.

**Cause:** The client labels a subscription of version 0 as version 1. The parse error counted as a subscription to nothing.

**Fix:** A subscription that fails to parse is read as version 0. If it still names no topic, the member may use any: the coordinator keeps a session
for every topic in which the group has offsets, and refuses OffsetDelete. OffsetDelete now also respects KIP-848 patterns.

**Failed attempts:** None.

**Cost:** One listing of all shards for a classic group without topics, such as that of Kafka Connect.

**Test:** `GroupPayloadTest.keepsOffsetsOfMemberWithIrregularSubscription` failed without the fix. The original reproduction passes.
