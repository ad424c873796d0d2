# A member that dropped a deleted topic quickly skipped the records of its successor

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** kafka-python pattern members skipped 110 or 111 records of a recreated topic in 6 of 8 groups. Each had joined again without the topic within 0.8 s after the deletion.

**Cause:** The coordinator set [the mark](client5-group-skips-recreated-topic.md) only if the topic had a Kafka reader when it noticed the deletion, up to 5 s later.
A member that left the group or expired in that time had the same effect.

**Fix:** `TrackedTopic` counts each Kafka member that drops the topic or leaves, and looks the topic up. The member remains a reader until a later write to the topic's offset
session succeeds, which shows that the topic outlived it.

**Failed attempts:** None was built. Marking every topic that a Kafka member was ever assigned was rejected: a group that stops before a recreation would ignore `auto.offset.reset`.

**Cost:** One lookup and one empty write per topic at a departure. A deletion before that write, or within 5 s after a member has expired, also sets the mark. A handover does not
include a departure that is still unconfirmed.

**Test:** `GroupTopicChangeTest.startsMemberAtFirstRecordOfTopicThatItDroppedBeforeNextLookup` and `startsAtFirstRecordOnlyIfKip848MemberLeftAfterDeletion` failed without the fix.
In the original reproduction, 0 of 8 members skip a record.
