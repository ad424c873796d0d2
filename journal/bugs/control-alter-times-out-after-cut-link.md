# A config change timed out after a link was cut

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** For about 10 s after the link between a shard's leader and a range's leader was cut, a Kafka config change timed out although it applied.

**Cause:** The notice's timeout of 5 s and a ping of 2 s preceded the use of a relay, and exceeded the request's 5 s.

**Fix:** `ConfigAnnouncer` probes the link and repeats the notice after 500 ms without an answer.

**Failed attempts:** Rejected on paper: a shorter timeout, with which a slow leader would never confirm.

**Cost:** Up to ten pending notices for each silent leader and change.

**Test:** `SendAfterAlterTest.acknowledgesAlterWithinKafkaTimeoutAfterLinkIsCut`.
