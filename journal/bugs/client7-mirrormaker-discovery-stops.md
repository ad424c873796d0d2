# MirrorMaker starts no new topic while a shard is unavailable

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** Six source topics, three of them on healthy shards, appeared on Seglog after 60 s, when the outage had ended. Without an outage, that
took 6 s.

**Cause:** `MirrorSourceConnector.findTargetTopicPartitions` describes every listed topic, and fails on one `LEADER_NOT_AVAILABLE`. In an outage, the
listing has `<unavailable-shard-N>` and the previously listed topics of that shard.

**Fix:** None is possible in the broker. That call fails unless every listed topic can be described. The listing would have to omit the shard's topics without a marker, which reports
them as absent (ISO-1, ISO-5), or their lookups would have to succeed without a quorum (B3). MirrorMaker keeps copying its existing topics, and finds the others when the shard returns.

**Test:** None; inside MirrorMaker.
