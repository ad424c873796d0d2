# Acknowledgements have offset -1 during an upgrade

**Status:** fixed

**Found by:** The model-run check of the produce fixes.

**Symptom:** After a range had moved from an upgraded broker to one of release 0.2, every send of KafkaJS and kafka-python to it succeeded with offset -1.

**Cause:** The upgraded broker forwarded the batches, and release 0.2 answers `FORWARD_APPEND` without an offset.

**Fix:** `AppendForwarder` forwards a batch that expects a response only to a leader with peer protocol 3. Otherwise the client is redirected, as on release 0.2.

**Failed attempts:** None.

**Cost:** A move to a broker of an earlier release still triggers [KafkaJS's retry defect](kafka-kafkajs-send-loses-records.md), as a move from one does.

**Test:** `KafkaMixedReleaseTest` failed without the fix. The original reproduction passes.
