# A paused broker counted as current after its restored copy had run

**Status in 0.3:** fixed for shards. The audit of replicas starts at once only if gossip shows the broker the other process; otherwise within `reconcile.interval`.

**Status in 0.4:** Fixed (W20 of [the known losses](../known-losses.md)).

**Found by:** the model-run operator check.

**Symptom:** A host froze, and its broker was restored from a copy on another address. The copy and one other broker acknowledged topics and records, and were killed.
The original resumed and elected a leader without them: 0 of 20 records were readable. Without the second fault, status was healthy while the original stored 1 of its 6 segments.

**Cause:** Every protection against an old disk began with a restart. A paused process has an old disk without one.

**Fix:** The `Rejoin` entries order a member's incarnations (`RejoinIndex`), and snapshots keep each member's last one. A response of any other incarnation counts as
`RECOVERING`, and a replica that receives a later `Rejoin` of itself recovers again. A broker whose gossip record was replaced by one with its storage id restarts its audit.

**Failed attempts:** Ending the superseded process was rejected on paper. It can vote before gossip tells it anything, and a predecessor's late record looks like a successor's.

**Cost:** One optional field in `SnapshotHeader`. A late response of a process that died while recovering can make its successor recover twice.
Brokers of earlier releases do not apply the rule, and their snapshots lack the field.

**Test:** `RestartRulesTest.supersededIncarnationElectsNoStaleCandidate`, `snapshotIdentifiesSupersededIncarnation` and
`ChangedAddressTest.auditsPausedBrokerThatResumesAfterItsCopyHasRun` fail without the fix.
The late audit has no test. In the simulator, the original had all its segments by the time status was healthy, even after a restart of both other brokers while it was cut off.
