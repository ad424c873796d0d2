# An isolated broker overrode the refusal of `declare-lost`

**Status:** fixed.

**Found by:** the model-run replica check.

**Symptom:** `declare-lost` of a running broker failed, but that broker was excluded when a partition of another broker ended.

**Cause:** The client retried the refusal on the isolated broker, which saw no peer as alive and applied the exclusion before it looked for a second
copy.

**Fix:** `LossVerifier` asks the target and up to four other members before anything changes. It refuses if any of them sees the broker running on
that disk, or if none answers although a third member exists.

**Failed attempts:** A majority of all brokers was rejected, because the command is needed when quorums are missing.

**Cost:** Up to 2 s if the target's host is silent. A sole survivor needs a second running broker. Two brokers that are partitioned together can still
exclude a third, and the command then succeeds.

**Test:** `BrokerCommandTest.partitionedReceiverDoesNotExcludeRunningBroker` failed without the fix and passes with it. The original reproduction
passes.
