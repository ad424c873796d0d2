# A restart of another broker admitted a refused broker of 0.2

**Status:** removed with [mixed clusters](../no-mixed-clusters.md) in 0.4. In 0.3, open, as part of [the admission of 0.2](operator-lost-disk-ends-upgrade-early.md).

**Found by:** the model-run check of the fixes.

**Symptom:** A broker of 0.2 on a replaced disk was refused and kept retrying. After two to four restarts of other brokers it was ready, and its shard replicas stopped.

**Cause:** A broker that had not joined yet refused nobody, and one record of 0.2 in the tables ended the refusal everywhere.

**Fix:** None. The refusal is [reverted](native-refused-broker-leads-shards.md), so such a broker is admitted at once.

**Failed attempts:** Refusing on the persisted hints kept the broker out during six restarts on real processes. In the simulator, it stopped a validly downgraded broker whose only seed had hints
from before the downgrade. A retryable failure until the seed had joined did not prevent that, because the seed can join without learning of the downgrade.

**Cost:** None.

**Test:** `ReleaseAdmissionTest.refusesPreviousReleaseWhileMemberRestarts` is expected to fail.
