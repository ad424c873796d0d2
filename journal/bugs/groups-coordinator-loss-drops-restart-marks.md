# Members skipped the first records of a recreated topic after their coordinator crashed or moved

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** One of three brokers was killed while the topics of 28 groups were absent. Seven groups of Java and librdkafka, in both protocols, skipped 1 to 23 records.

**Cause:** [The marks](client5-group-skips-recreated-topic.md) were only in the coordinator's memory, and an empty group is not handed over. A coordinator that crashed before its next
lookup never set one.

**Fix:** `RestartMarkCache` replicates the marks to the group's first three brokers, and repairs the replicas when the member table changes. The copy on the successor has the ids of the
topics that Kafka members read, now for every kind of group, so the successor notices a missed deletion.

Marks were still lost if their three holders stopped together, so `GroupHintFile` now writes them and the topic ids to each holder's disk.

**Failed attempts:** The position cannot be derived from the shards, which delete a topic's offset entries with the topic. With the first version of the file, a restarted coordinator preferred its own
copy without members to its successor's, and `keepsConsumerGenerationIfCoordinatorRestartsAtOnce` failed.

**Cost:** The new peer message 231 and new optional fields. Each mark takes memory on three brokers. Static and KIP-848 groups now have a copy of about 1.5 KiB. A copy expires after 5 minutes.
The new file `groups.hints` is rewritten at most four times per second, and at 1 MB/s.

**Test:** `CoordinatorLossTest.startsMemberAtFirstRecordOfRecreatedTopicAfterCoordinatorCrash` and `GroupTopicChangeTest.startsMemberAtFirstRecordAfterEmptyGroupMovedDuringAbsence` failed without the fix.
In the reproduction, 0 of 28 groups skip a record. `GroupTopicChangeTest.startsMemberAtFirstRecordAfterAllBrokersCrashedTogetherDuringAbsence` failed without the file.
After a kill and after a stop of all brokers, 9 of 9 groups of Java and librdkafka start at offset 0.
