# A returning broker's outdated estimate refuses an empty prefix

**Status:** fixed

**Found by:** the model-run check of the fixes. It is a regression of the fix for [K28](k28-quota-fails-open.md).

**Symptom:** Broker 0 stopped while a team was at its quota, and the team deleted its data. Broker 0 returned during a shard outage, and the team was refused
until the outage ended.

**Cause:** Stored estimates had no age, and a broker that began to measure started from the greatest.

**Fix:** Estimates have a timestamp, and the newest ones count. Only a measurement that reaches every shard or a majority advances it, so an isolated broker
cannot renew an outdated estimate. It is the wall-clock time, raised above that of the estimates from which the measurement started.

**Failed attempts:** None. A plain counter would go back at a restart, because the hint file is written only when an estimate changes.

**Cost:** `QuotaCheck`, `UsageTables` and `MembershipHints` each have a new field, which 0.2 ignores.

**Test:** `QuotaOutageTest.ignoresOutdatedEstimateOfReturningBroker` failed without the fix.
