# The fence refused one sequential librdkafka admin client

**Status:** fixed. It was a regression from 0.2.

**Found by:** the second model-run check of the topic-change fix.

**Symptom:** With `list_topics` between changes of one topic name, 21 to 41 of 180 changes got `REQUEST_TIMED_OUT`. None did on 0.2.

**Cause:** Each listing names another broker as the controller, so the next change uses another connection. For librdkafka, `SendTimeBound` did not
advance on Metadata, so the client's own earlier request counted as a repetition.

**Fix:** librdkafka's Metadata request advances the time to its arrival. On a connection whose time is 500 ms old, the request may itself be late, with a
change behind it. It then counts only if nothing follows it for 100 ms, and the broker delays the response to an admin client for that long.

**Failed attempts:** Advancing without the delay failed `refusesLibrdkafkaCopyThatFollowsDelayedMetadataRequest`: after a partition, TCP delivers the change one round trip after the Metadata request.
Rejected on paper: one controller for all librdkafka clients. A client that asks between a crash and its detection would keep the dead broker until its next Metadata request.

**Cost:** 100 ms for such a listing. A copy that the network delivers more than 100 ms after a late Metadata request is now part of the [third gap](admin3-topic-change-fence-gaps.md).
One refusal remains possible on a connection that also produces or fetches, or that has changed no topic and lists only named ones.

**Test:** `LateChangeInvariantTest.servesLibrdkafkaClientThatChangesControllerWithEachListing` failed without the fix. On real processes, librdkafka 2.0.2 now has no failure.
