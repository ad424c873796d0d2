# A new KafkaJS producer cannot start in a shard outage

**Status:** open.

**Found by:** the model-run check of the follow-up fixes.

**Symptom:** While one shard had no quorum, 10 of 10 new idempotent producers failed to connect, also for healthy topics (B4, ISO-3). Without idempotence, a new producer of one affected topic
got `LEADER_NOT_AVAILABLE` (ISO-2).

**Cause:** By reading: before it requests a producer id, KafkaJS lists all topics, and it discards any Metadata response with an error. The listing has `<unavailable-shard-N>`.

**Failed attempts:** None was built. Without that entry, its pattern consumers and admin listings would miss topics silently.

**Test:** `StaleRouteHintTest.givesKafkaJsProducerListingWithoutError` is expected to fail.
