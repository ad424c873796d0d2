# A decommissioned broker exits without draining its producers

**Status:** fixed

**Found by:** The project's own journal, documents or test runs.

**Symptom:** Batches with `acks=0` that the broker had not forwarded at its removal were lost.

**Cause:** The process exits as soon as it learns of its removal, and its peers then refuse it.

**Fix:** Once it has no active replica, each request of the decommission makes the broker disconnect these producers and lift their quota. The removal waits while
`BrokerStatus.has_producer_backlog` is set.

**Failed attempts:** A drain at the exit was rejected, because a removed broker can no longer forward.

**Cost:** One more poll of a decommission. A coordinating broker of an earlier release ignores the field.

**Test:** `KafkaForwardingTest.storesBacklogWithoutAcknowledgementsAtDecommission` stored 129 of 2,001 records without the fix. The bug had no reproduction on real processes.
