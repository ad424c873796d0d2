# In a shard outage, Java's describeTopics by id reports an existing topic as not found

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** `Admin.describeTopics` with the id of a topic whose shard has no quorum fails with `UnknownTopicIdException`, as for a deleted topic. By name, it fails with `LeaderNotAvailableException`.

**Cause:** `MetadataHandler.isOmitted` omits every failed id for a Java client, because [its consumer cannot read such an error](client6-deleted-topic-id-empty-name.md).
The admin client throws that exception for an error entry too.

**Fix:** The admin client reports an id's error if another entry gives that id a name. An unavailable id therefore gets both entries, under the name `<unavailable-topic-ID>`.
A third entry gives that name an unused id, so that a consumer, which keeps the last id of each name, still resolves nothing.

**Failed attempts:** None was built. A closed connection or a withheld response would deny a consumer the healthy topics of the same request.

**Cost:** The placeholder appears in a consumer's warnings. The response depends on how Java 4.4.0 reads repeated entries.

**Test:** `ShardOutageClientsTest.reportsNoUnavailableTopicIdAsAbsentToJavaAdminClient` and `givesJavaClientsRetriableErrorButNoNameForUnavailableTopicId` failed without the fix.
The second uses the client's own cache. On real brokers, the admin client gets `LeaderNotAvailableException`, and the description of a healthy topic in the same call.
