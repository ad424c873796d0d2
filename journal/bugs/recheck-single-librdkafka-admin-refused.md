# The fence refuses one sequential librdkafka admin client

**Status:** open. It is a regression from 0.2.

**Found by:** the second model-run check of the topic-change fix.

**Symptom:** With `list_topics` between changes of one topic name, 28 and 35 of 180 changes got `REQUEST_TIMED_OUT`, and three repetitions too. None
did on 0.2.

**Cause:** Each listing names another broker as the controller, so the next change uses another connection. For librdkafka, `SendTimeBound` does not
advance on Metadata, so the client's own earlier request counts as a repetition.

**Fix:** None yet. The fix that caused it stays, because its bug lost or skipped records, and this one does not.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ChangeFenceInvariantTest.servesLibrdkafkaClientThatChangesControllerWithEachListing` is marked as expected to fail.
