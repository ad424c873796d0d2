# One denied topic failed the permitted topics of a group request

**Status:** fixed in 0.5. **Found by:** the model-run check of other projects' bug reports.

**Symptom:** A commit stored nothing, an offset fetch failed at the group level, and a KIP-848 member that could only describe one of its topics read none.

**Cause:** `RequestAuthorizer` returned one error for the request, and required `read` for a subscription.

**Fix:** OffsetCommit, OffsetFetch and OffsetDelete refuse only the denied topics, which never reach the coordinator. A subscription by name needs `describe`.
TxnOffsetCommit still fails as a whole, because the producer must abort after either answer.

**Test:** `KafkaPermissionTest.refusesOnlyTheDeniedTopicsOfOffsetRequests`, and its row for a heartbeat with a subscription.
