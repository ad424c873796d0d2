# A recovery report names topics that its caller may not describe

**Status:** fixed. **Found by:** the model-run check of access rules.

**Cause:** `ClientGuard.filterResponse` had a case for each response with topic names, and passed any other one.

**Fix:** `TopicNameFilter` finds the names in any message by the names of its fields, so a new response is filtered without a case. It replaces four filters. The counts in a report stay.

**Test:** `AccessControlTest.removesHiddenTopicsFromARecoveryReport`.
