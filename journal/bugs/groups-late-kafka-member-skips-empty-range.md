# A Kafka member skips records of an empty range if a native member opened the topic

**Status:** fixed.

**Found by:** the model-run group check.

**Symptom:** A native member subscribed to an empty topic, and Kafka members with `auto.offset.reset=latest` replaced it. After a shard outage with a rebalance,
14 of 16 such groups skipped 1 to 65 records of a range. None of 28 groups without the native member did.

**Cause:** `TrackedTopic.handleLookup` checks for empty ranges only if the group has a Kafka member and the lookup returns routes. A lookup with the current
version returns none, so a topic that was opened without a Kafka member is not checked until it changes.

**Fix:** The next refresh, within 5 s, omits the known version while ranges are unchecked.

**Test:** `ShardOutageClientsTest.keepsPositionInEmptyRangeOfTopicThatNativeMemberOpened` failed without the fix.
