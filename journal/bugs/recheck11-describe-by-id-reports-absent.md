# In a shard outage, Java's describeTopics by id reports an existing topic as not found

**Status:** open.

**Found by:** the model-run check of the fixes.

**Symptom:** `Admin.describeTopics` with the id of a topic whose shard has no quorum fails with `UnknownTopicIdException`, as for a deleted topic. By name, it fails with `LeaderNotAvailableException`.

**Cause:** `MetadataHandler.isOmitted` omits every failed id for a Java client, because [its consumer cannot read such an error](client6-deleted-topic-id-empty-name.md).
The admin client throws that exception for an error entry too.

**Fix:** None. Only a closed connection or a withheld response makes the admin client retry.

**Failed attempts:** None was built. A Java consumer also asks by id, and either measure would deny it the healthy topics of the same request.

**Test:** `ShardOutageClientsTest.reportsNoUnavailableTopicIdAsAbsentToJavaAdminClient` is expected to fail.
