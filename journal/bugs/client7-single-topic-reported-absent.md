# sarama and aiokafka report a topic of an unavailable shard as absent

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** A producer of sarama 1.22 or aiokafka 0.10 that starts or refreshes its metadata in a shard outage fails its sends with an unknown-topic
error. Producers with cached routes keep appending.

**Cause:** For a request that names one topic, `HintPolicy` gives these libraries `LEADER_NOT_AVAILABLE` without partitions, which they turn into
that error.

**Possible fix:** Give routes also for one topic if the request permits its creation.

**Test:** None; the clients translate the error.
