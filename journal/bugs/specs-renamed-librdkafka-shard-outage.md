# A librdkafka consumer with its own software name reads nothing in a shard outage

**Status:** open.

**Found by:** the model-run specs check.

**Symptom:** Of 10 consumers that set `client.software.name` and `client.software.version` and started during the outage, none received its healthy topic within
60 s. Of 40 with the default name, 5 received nothing either, for a cause that is not established.

**Cause:** `ClientLibrary` recognizes librdkafka only by two strings that applications can override. Other libraries get no route hints, without which
librdkafka does not join.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ShardOutageClientsTest.givesRoutesToLibrdkafkaConsumerWithOwnSoftwareName` is marked as expected to fail. Its control, with the default name, gets
the routes. A fix that recognizes librdkafka by other fields must add those to the test.
