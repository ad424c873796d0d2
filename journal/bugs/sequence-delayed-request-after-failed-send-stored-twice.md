# A delayed KafkaJS request that follows a failed send is stored twice

**Status:** fixed. It was a regression of [the comparison of reused sequences](clients-kafkajs-sequence-reuse.md).

**Found by:** The model-run check of the fixes.

**Symptom:** A sequential idempotent producer had a send fail. Its next send timed out at a paused leader, and was acknowledged by the new one. When the old leader resumed, the
record was stored again, after hundreds of later ones. That happened to 6 of 6 producers.

**Cause:** The leader stored every batch that followed a failed send on its connection. That proves only that the batch is no retry of the failed send. It can be a delayed attempt
of a later one. The guard's own refusal of one delayed attempt likewise admitted the next.

**Fix:** Such a batch is stored only if it has the sequence of the producer's newest batch, or a later timestamp than all its records. A later attempt of the same send never has
an earlier timestamp, so a copy meets neither condition, unless it was displaced and has a digest. The connection now reports the offset of the failed send's batch, and only the
displacement of that batch adds no digests. Any other adds those of both batches, because the stored one may be delayed too, and its retry then has a later sequence.

**Failed attempts:** All were rejected on reading the client.

- Ignoring the failed send: each refusal rewinds the sequence again, so a producer whose original is removed would never continue.
- Requiring a later timestamp always: after a refusal for a quota, an application with unordered event times would be stuck without any fault.
- Requiring an unchanged producer state since the refusal: two delayed attempts of an idle producer meet that.
- Closing the connection to discard its delayed requests: a disconnect makes a send to several brokers lose records.

**Cost:** After a rewind by several batches, which takes sends to two leaders at once, an application that sets its own timestamps fails until it sends a later one or creates a new
producer. The leader cannot tell its batches from delayed ones. A sequence before the retained batches now reads them too. `ForwardAppend` has one more field.

**Test:** In `KafkaJsSequenceReuseTest`, `refusesDelayedAttemptsAfterFailedSend`, `refusesDelayedAttemptsAfterRefusedOne`, `refusesRetryOfDelayedRequestThatWasStored` and
`refusesRetryOfDelayedRequestThatWasStoredAfterFailedSend` failed without the fix. The original reproduction stores nothing twice, with a pause of 20 s or 130 s.
