# A Kafka delete, create or alter ran again when a paused broker resumed

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** Java's admin client repeated three calls on another broker and succeeded. When the first broker resumed, it deleted the recreated topic with its records,
recreated a deleted one and restored `retention.ms=1000`.

**Cause:** Kafka requests have no id, every broker acts as the controller, and the broker resolved the name only when it executed the request.

**Fix:** A [fence](../../docs/internals/formats/metadata.md#late-copies) at the shard's leader. A request was sent after a known time of its connection. If another connection has made a conflicting
change since, the change is not executed. Replicas note the changes on their monotonic clocks, so no wall clock and no replicated state is involved.

**Failed attempts:** The first version measured from the start of a librdkafka connection, and disconnected two clients that alternated equal changes; each change now advances the time.
Refusing Java after every conflict starved 7 of 8 clients that altered one topic, and forgotten deletes failed bulk creates halfway. A conflict within 1.5 s now needs a repeated request, and a checked change ignores what was forgotten within 2 s.
Rejected on paper: a closed-socket check misses a close that is never delivered. A wall-clock ticket locks out a broker whose clock lags.
Refusing every client after any conflict would break long-lived librdkafka and kafka-python connections, which do not retry; they are refused only after an identical request on another connection.

**Cost:** One more round trip to the shard's leader per topic. A Java client reconnects once when another client has changed its topic. Another client gets one retriable error if a client with the same client id made the
identical change, and a conflicting one followed, since its own last change. The [remaining gaps](admin3-topic-change-fence-gaps.md) have their own entry.

**Test:** `LateTopicChangeTest`. It failed without the fix. The original reproduction now passes.
