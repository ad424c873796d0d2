# OffsetDelete removed the offsets of a topic that a member's pattern matches

**Status:** fixed in 0.5.

**Found by:** reading; it then showed in the simulator.

**Symptom:** The deletion succeeded after a coordinator move, and for a new topic.

**Cause:** The check used the group's last listing of matching topics, which a new coordinator lacks.

**Fix:** It matches the name against the members' patterns.

**Failed attempts:** None.

**Cost:** None.

**Test:** `DelayedGroupRequestTest.refusesOffsetDeletionInTopicOfPattern` failed without the fix.
