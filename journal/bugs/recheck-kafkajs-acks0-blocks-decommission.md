# A KafkaJS producer with `acks=0` keeps a decommission from completing

**Status:** fixed. [Closing the port later](recheck-decommission-breaks-group-listing.md) had widened it.

**Found by:** the model-run check of the fixes.

**Symptom:** `broker decommission` was incomplete after 100 s while KafkaJS sent with `acks=0` every 10 ms, and completed 1 s after that producer had stopped.

**Cause:** Only a request with a response marked a producer as possibly KafkaJS. One with `acks=0` was disconnected while the port was open, and reconnected with its old metadata,
so each poll found a new backlog. A forwarded batch also makes its range count as active for a moment, which could skip the disconnect at the start of the removal.

**Fix:** A producer with `acks=0` that may be KafkaJS stays until the removal starts, which closes the port. From then on, each poll checks the backlog. The command takes 8 s.

**Failed attempts:** None.

**Cost:** An unnamed producer with `acks=0` and a client id of its own that ignores the end of the stream (sarama) keeps the port closed for 40 s while Metadata lists the broker.

**Test:** `KafkaDisconnectTest.completesDecommissionWhileKafkaJsReconnectsWithoutAcknowledgements` failed without the fix. `servesProducersAfterDecommissionIsCancelled` restores
a check that the earlier change had removed, and `refusesConnectionsOnlyOnceDecommissionCannotBeCancelled` now requires that `activate` fails, instead of reading a flag.
