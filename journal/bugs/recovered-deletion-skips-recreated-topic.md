# After a recovery kept a topic deleted, consumers skipped its successor's first records

**Found by** the model-run check of the [topic logs](../topic-logs.md). A topic was deleted after a backup, the shard was recovered from that backup, and the name was created again.
A running Java consumer with leader epochs skipped 102 of 200 records, and in one of two runs a `latest` group skipped all.

**Cause.** The recovery removed the topic from its tables with code of its own. That left out the deleted name, the groups' reset markers and the record of the create, so the successor counted as a new name.

**Fix.** A delete and a recovery share `TopicCommands.removeTopicState`. A recovery assumes that the topic had records, since they may be later than its source.

**Test.** `RecoveryEvidenceTest.marksSuccessorOfTopicThatWasDeletedAfterBackup`.

**Left.** A topic that was both created and deleted after the source leaves no name, as in 0.4.
