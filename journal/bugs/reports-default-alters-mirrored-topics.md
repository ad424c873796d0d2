# A new topic default deleted the records of mirrored topics

**Status:** fixed

**Found by:** the model-run reports check.

**Symptom:** MirrorMaker resets every unset key every 5 s. After the operator lowered the default retention, mirrored topics got it and lost their records.

**Cause:** A reset applied the current default even to a key that the topic had never set. A topic also could not tell a copied default from a value that was set.

**Fix:** From command version 4, a topic remembers which keys it copied from the defaults, and a reset changes only a key that a request has set. Before that version, the leader drops the reset of an absent key.

**Failed attempts:** None.

**Cost:** A default that a topic copied before the upgrade counts as set, which needed [another fix](upgrade-reset-shortens-copied-retention.md).

**Test:** `KafkaTopicChangeTest.appliesNewerDefaultOnlyToResetOverride`. It failed without the fix. The original reproduction now passes.
