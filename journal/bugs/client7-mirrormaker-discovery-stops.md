# MirrorMaker starts no new topic while a shard is unavailable

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** Six source topics, three of them on healthy shards, appeared on Seglog after 60 s, when the outage had ended. Without an outage, that
took 6 s.

**Cause:** `MirrorSourceConnector.findTargetTopicPartitions` describes every listed topic, and fails on one `LEADER_NOT_AVAILABLE`. In an outage, the
listing has `<unavailable-shard-N>` and the previously listed topics of that shard.

**Possible fix:** Document it. Marking the placeholder as internal would hide only that entry.

**Test:** None; inside MirrorMaker.
