# The console shows partial figures as complete, and counts its own reads

**Found by:** the model-run check of the console.

| Symptom | Cause | Fix | Test in `ConsoleQueryTest` |
|---|---|---|---|
| "Lagging groups: None." while shards have no quorum | Only a shard's leader measures lags, and nothing noticed a shard without one. | Each source lists its measured shards. Without all of them, an empty ranking reads "Unknown." | `reportsLagsOfShardWithoutQuorumAsMissing` |
| The plots' past is redrawn without a broker that has died or restarted | Each broker holds its own history in memory. | The plots name the time before which they are incomplete. Keeping the past would need a replicated history. | `marksHistoryBeforeStopOfBrokerAsIncomplete` |
| An open "Latest records" panel leads "Most reads" | Its search used the consumers' metered read. | It uses an unmetered one. It still rereads the records at each refresh. | `countsLatestRecordsTowardNoUsage` |
