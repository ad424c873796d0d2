# Status was healthy while shards had too few voters

**Status:** fixed

**Found by:** following a lead of the model-run checks.

**Symptom:** With six or more brokers, status said "healthy" while shards still had three or four voters, so that two failures could stop them.

**Cause:** Health checked only the voters that a shard had, and passed a shard whose leader did not list them. Growth to five voters was paced like a rebalancing move.

**Fix:** Both cases are degraded, and a shard that lacks voters grows at once. With four brokers left, as in the lead, three voters are the intended number.

**Failed attempts:** None.

**Cost:** All shards copy their state at the same time when a sixth broker joins.

**Test:** `VoterCountHealthTest`.
