# Deleting a topic made a Java KIP-848 pattern consumer throw

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** A member joined or left within 5 s after a matching topic was deleted. A member was then assigned partitions of the topic "", and `poll` threw
`UnsupportedVersionException`. It showed in 3 of 3 attempts.

**Cause:** The coordinator assigns a deleted topic's id until its next lookup, and the member asks Metadata for the name. The error entry had an empty name, where the protocol
specifies null, and the client stored that as the topic's name. DeleteTopics by id also answered with an empty name, even after a success.

**Fix:** Metadata omits the failed ids of a Java client, which then repeats its request until the assignment changes. Other clients get a null name from version 12.
DeleteTopics returns the name after a success, and null otherwise.

**Failed attempts:** A null name for every client passed the simulator test and the reproduction, which only looked for an exception from `poll`. But in 4 of 6 attempts the joining
member got no partitions: Java 4.4.0's `NetworkClient` calls `MetadataResponse.errors()`, which throws for a null name, and the member resolved no topic afterwards.

**Cost:** One more response that depends on the client's library. Java's admin client is unaffected: it reports `UnknownTopicIdException` for a missing entry and for any error.
A Java client with another software name gets the null name.

**Test:** `GroupTopicChangeTest.describesDeletedTopicIdWithoutName` and `namesTopicInDeletionByIdOnlyIfItExisted` failed without the fix, and `letsJavaConsumerResolveOnlyExistingTopicIds`
without the omission. In the original reproduction, `poll` throws in 0 of 3 attempts, and both members have their partitions within 6 s. So do those of librdkafka 2.14.
