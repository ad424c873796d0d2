# A validation succeeded without the permission for the change

**Status:** fixed

**Found by:** a lead of a model-run check.

**Symptom:** CreateTopics, CreatePartitions and the config changes with `validateOnly` needed only `describe`, so they approved changes that would be refused.

**Cause:** The permission was checked on the way to the shard, which a validation never takes.

**Fix:** A validation checks `create` or `alter`.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaSecurityTest.validatesChangeOnlyWithItsPermission`. It failed without the fix. There was no separate reproduction.
