# An idle native producer maps keys by the old range count

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** A topic grew from one range to four while its producer was idle. After 180 s, the producer sent 100 keys, all to range 0; 72 belong to other ranges.
The documented bound is about a minute. With one record every 10 s, no key was misplaced.

**Cause:** A sweep only marks the topic. `TopicWriter.addRecord` routes the next record and then starts the lookup, and routes all further records by the old
count until the reply. That holds until the producer forgets the topic, after about 10 idle minutes.

**Fix:** None yet. The sweep could start the lookup itself.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `AddedRangesTest` is expected to fail: after 8 idle minutes, 100 keys go to one of four ranges.
