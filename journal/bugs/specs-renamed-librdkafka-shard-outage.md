# A librdkafka consumer with its own software name reads nothing in a shard outage

**Status:** fixed.

**Found by:** the model-run specs check.

**Symptom:** Of 10 consumers that set `client.software.name` and `client.software.version` and started during the outage, none received its healthy topic within
60 s. Of 40 with the default name, 5 received nothing either, for a cause that is not established.

**Cause:** `ClientLibrary` recognizes librdkafka only by two strings that applications can override. Other libraries get no route hints, without which
librdkafka does not join.

**Fix:** `HintPolicy` gives routes to unrecognized libraries too, by the shape of the request. Each partition of that entry has an error that routing caches
ignore, so a lookup that keeps only the last entry still gets one.

**Failed attempts:** None.

**Cost:** Such a client can get the outdated routes of [K8](k08-topics-in-shard-outage.md).

**Test:** `ShardOutageClientsTest.givesRoutesToLibrdkafkaConsumerWithOwnSoftwareName` and `reportsErrorInEachEntryToLookupOfUnknownLibrary`. With librdkafka
2.0.2, 10 of 10 renamed consumers received the healthy topic.
