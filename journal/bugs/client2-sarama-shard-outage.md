# A shard outage stops a sarama group's healthy topics

**Status:** fixed.

**Found by:** the model-run client2 check.

**Symptom:** A sarama 1.22.1 group with one affected topic receives nothing until the outage ends. Each `Consume` fails with an error that says that the topic
does not exist. Newer releases were not tested.

**Cause:** By reading: the coordinator forces a rebalance, and `MetadataHandler` gives sarama no route hints. The group's leader fails the whole assignment for
a topic without partitions.

**Fix:** That of [kafka-kafkajs-shard-outage](kafka-kafkajs-shard-outage.md): sarama's consumers permit the creation of topics, and its admin client does not.

**Failed attempts:** None.

**Cost:** sarama can get the outdated routes of [K8](k08-topics-in-shard-outage.md).

**Test:** `ShardOutageClientsTest.requiresNoRebalanceThatSaramaCannotComplete`. A sarama 1.22.1 group kept receiving its healthy topic, and resumed the other
after the outage.
