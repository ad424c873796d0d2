# A classic group without topics loses its generation when its coordinator crashes

**Status:** open.

**Found by:** the model-run reports check.

**Symptom:** The next coordinator answers `UNKNOWN_MEMBER_ID`. Two workers of Kafka Connect 4.4.0 joined again, and their generation fell from 12 to 1. No task
moved, but workers that join further apart were not tested.

**Cause:** `CopySender` sends no copy of a group without subscribed topics, because no shard could tell whether that copy is current.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `CoordinatorLossTest.keepsConnectGenerationIfCoordinatorStaysDown` is marked as expected to fail. Its control, with a consumer group, passes.
