# Rules that are copied from Kafka grant more

**Status:** fixed, except for the [documented differences](../../docs/operating/access-administration.md#what-a-stored-rule-implies). **Found by:** the model-run checks of access rules and of other projects' bug reports.

**Symptom:** `CREATE` on the cluster listed all rules, users and broker settings. `ALTER` on a topic changed its config. Denying `DESCRIBE_CONFIGS` stopped writes. OffsetDelete needed `READ` on the group, so denying `DELETE` did not stop it.

**Cause:** Stored rules had the implications of `access.conf`, which are older than Kafka's names here, and `describe-configs` shared the bit of `describe`.

**Fix:** `Permission` has Kafka's implications, and `AccessRules` adds those of a file to its rules, so no file changes its meaning. OffsetDelete, DescribeConfigs and DescribeClientQuotas check Kafka's operations.

Withholding a topic's config from its readers and writers was rejected: the native lookup has it, because the client needs its limits.

**Test:** `KafkaPermissionTest` sends 43 requests, each with exactly Kafka's permissions, and with all others but one of those.
