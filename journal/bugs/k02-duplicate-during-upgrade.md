# A renumbered batch can be stored twice during an upgrade from 0.1

**Status in 0.3:** fixed on upgraded leaders. No fix is possible for a batch that reaches a leader of release 0.1.

**Status in 0.4:** Removed with mixed clusters (W10 of [the known losses](../known-losses.md)).

**Found by:** The project's own changelog, and the model-run review.

**Symptom:** An upgraded leader could store a copy whose original a leader of release 0.1 had let five batches overtake.

**Cause:** The 10 minutes of stricter checks were tracked from a loop's first Kafka connection, which can follow the upgrade.

**Fix:** `UpgradeWindow` starts with the broker. The stricter check also applies to recent producer state without a timestamp, which covers a broker that never saw release
0.1.

**Failed attempts:** None. A leader of release 0.1 decides alone, with its released code.

**Cost:** After any upgrade, a record that is older than its producer's last five batches can be refused for 10 minutes.

**Test:** `KafkaRenumberingTest.refusesOvertakenCopyAtBrokerWhoseFirstKafkaClientFollowsUpgrade` failed without the fix. The bug had no reproduction on real processes.
