# A reset shortened the retention that a topic of 0.2 had copied

**Status:** fixed.

**Found by:** a model-run reading of the code, as a lead. The simulator confirmed it.

**Symptom:** A topic copied a default retention of 30 days before the upgrade. After the default was lowered, a reset of the key, as MirrorMaker sends every 5 s, set it to 1 s.

**Cause:** Before command version 4, a copied default is stored like a value that was set, so [the rule for resets](reports-default-alters-mirrored-topics.md) did not protect it.

**Fix:** A topic records the keys that requests have set since that version. The shard's leader refuses the reset of any other stored key if the key has ever had a cluster default, and the reset
would remove records earlier.

**Failed attempts:** Rejected on paper: ignoring such a reset, which would acknowledge a user's reset without applying it.

**Cost:** The user must set the new value instead. The whole request is refused, so MirrorMaker copies no other config of that topic until the default is raised to the topic's value for one reset.
`TopicRecord.requested_keys` is new. A replica that lacks it only refuses more resets.

**Test:** `UpgradedTopicResetTest.refusesResetThatShortensCopiedRetention` failed without the fix.
