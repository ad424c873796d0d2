# A coordinator that resumes after a pause fences a static member whose topics are absent

**Status:** fixed.

**Found by:** the model-run group check.

**Symptom:** A classic static member whose only topic was deleted joined the next coordinator during a pause of its first one. When that resumed, the member got
`FENCED_INSTANCE_ID` without a second instance. Java throws it from `poll`, and librdkafka stops for good.

**Cause:** `GroupTable.acceptOffer` asks the shards which of two coordinators is fenced, but an absent topic has no offset session. `HostedGroup.isSupersededBy`
covers only groups without subscribed topics, and the two generations can be equal. The outdated group stays, and maps the instance id to the former member id.

**Fix:** `InstanceIdValidator` lets a member fence another only if it joined after the coordinator's last pause, isolation or competing offer, or if an offset session has been valid across that
event. Otherwise the group is discarded, and its members join again. A rule in `acceptOffer` alone would miss a recreated topic, in which the outdated coordinator opens a new session and fences the current one.

**Cost:** A replaced instance that first returns after such an event can take its instance id back, as it can after a coordinator's crash.

**Test:** `AbsentTopicFailoverTest.keepsStaticMemberOfAbsentTopic` and `keepsStaticMemberOfTopicThatWasRecreatedDuringPause` failed without the fix. `fencesReplacedInstance` covers real fencing.
In the reproduction, 0 of 72 groups were fenced.
