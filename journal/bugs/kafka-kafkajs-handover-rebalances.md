# A graceful restart of its coordinator rebalances a KafkaJS group

**Status:** open.

**Found by:** the model-run kafka check.

**Symptom:** Both members of a KafkaJS 2.2.4 group join again, and some records are delivered twice.

**Cause:** KafkaJS treats `NOT_COORDINATOR` as a rebalance. The former coordinator forwards the heartbeats of unknown libraries, but not their commits. sarama
1.22 needs that very error to find the new coordinator, so a fix must tell them apart.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `CoordinatorLossTest.acceptsKafkaJsCommitAtFormerCoordinator` is marked as expected to fail. It moves the coordinator by a drain.
