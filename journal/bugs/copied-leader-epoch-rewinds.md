# A copied leader epoch rewinds a consumer

**Status:** not a bug: delivery stays at least once

**Found by:** the project's own code review.

**Symptom:** By reading: a consumer restarts at the first record if its committed leader epoch is below the topic's first epoch, as it can be after
offsets were copied from another topic.

**Cause:** Such an epoch is how the broker recognizes a position in a deleted topic of the same name.

**Fix:** None. docs/consumer-groups.md says to omit epochs in copied offsets.

**Failed attempts:** Clearing the epoch on a fetch was rejected. A consumer with manual assignment can commit its position in a deleted topic, and
would then skip records instead of repeating some.

**Cost:** None.

**Test:** None.
