# A classic group found an added range after five minutes

**Status:** fixed

**Found by:** the model-run kafka check.

**Symptom:** A default Java consumer read an added range after 291 s, and skipped 2,815 records.

**Cause:** The leader assigns from its own metadata, and nothing made it refresh that.

**Fix:** After the coordinator has seen a topic grow, it checks the assignment at the leader's heartbeats. The Java client gets a closed connection,
on which it refreshes its metadata. librdkafka and sarama get a rebalance, and unknown libraries get both. It stops after five reports, because an
assignor may omit a range on purpose.

**Failed attempts:** None was built. Reporting every unassigned range was rejected: cooperative assignors omit ranges between their two rounds.

**Cost:** An asynchronous commit in flight may fail at the disconnect.

**Test:** `GroupTopicChangeTest.tellsClassicLeaderOfAddedRange` failed without the fix. In the original reproduction, the range is read after 2.9 s.
