# A renumbered batch is stored twice after an upgrade from 0.1

**Found by:** a model-run reading.

**Trigger:** Release 0.1 stores a batch whose answer is lost, and five later ones. After the upgrade, the producer sends the first again under a new epoch.

**Cause:** `EpochGuard` recognized state of 0.1 by its missing timestamp. The upgrade stops all brokers, and the recovery's scan supplies that timestamp.

**Fix:** In a cluster that 0.1 initialized, the stricter check applies to all recent state during a loop's first 10 minutes with Kafka producers. An upgrade restarts every broker, so nothing needs to be stored. Test: `OvertakenBatchTest`.

**Cost:** In such a cluster, for 10 minutes after any start, a new epoch's first record fails with an unknown outcome if it is older than its producer's last five batches, and the newest of those was not answered on its connection.
