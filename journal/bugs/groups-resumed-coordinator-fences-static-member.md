# A coordinator that resumes after a pause fences a static member whose topics are absent

**Status:** open.

**Found by:** the model-run group check.

**Symptom:** A classic static member whose only topic was deleted joined the next coordinator during a pause of its first one. When that resumed, the member got
`FENCED_INSTANCE_ID` without a second instance. Java throws it from `poll`, and librdkafka stops for good.

**Cause:** `GroupTable.acceptOffer` asks the shards which of two coordinators is fenced, but an absent topic has no offset session. `HostedGroup.isSupersededBy`
covers only groups without subscribed topics, and the two generations can be equal. The outdated group stays, and maps the instance id to the former member id.

**Test:** `AbsentTopicFailoverTest.keepsStaticMemberOfAbsentTopic` is expected to fail.
