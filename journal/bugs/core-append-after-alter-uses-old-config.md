# An append after an acknowledged alter is checked against the old config

**Status in 0.3:** fixed, unless gossip reports both the leader and a follower as dead. The shard cannot tell their partition from their failure. Waiting would fail alters during a range's outage, and a lease on the config would stop appends during a shard's outage.

**Status in 0.4:** A limit (W17 of [the known losses](../known-losses.md)).

**Status in 0.5:** fixed. A change of a key that appends depend on waits for such a leader too, and times out during the range's outage. Other keys, such as the retention, do not wait.
`SendAfterAlterTest.acknowledgesLoweredLimitOnlyOnceCutOffRangeLeaderHasIt` failed without that.

**Found by:** the model-run core check.

**Symptom:** On three healthy brokers, a client waited for `alterTopic` and then sent one record. After `max.message.bytes` was raised, 32 of 90 valid records
failed with the non-retryable `BATCH_TOO_LARGE`. After `cleanup.policy=compact`, 24 of 90 keyless records were stored. With a delay of 700 ms, none of 30 was.

**Cause:** An alter is acknowledged at its commit. The range's leader keeps the old config until it has received the notice of `RangeChangeNotifier` and has
read the range again.

**Fix:** `ConfigAnnouncer` sends the config and the topic's version to the leaders of the active segments, and the alter succeeds once they have applied it. After 100 ms, it gets a retryable
failure, so that it holds up no other operation, and its retry finds the confirmations. A leader keeps the newer config when an older range state arrives.

**Failed attempts:** None. Rejected on paper: waiting for the leaders' reads, which a range ignores while it rolls.

**Cost:** One more round trip for each config change. A suspected leader is awaited, and a dead one until its segment is recovered, which takes seconds. One of
an earlier release answers before it reads the config. `RangeChangeNotice` and `RangeState` have new fields, which earlier releases ignore.

**Test:** Three cases of `SendAfterAlterTest` failed without the fix. The original reproduction now passes.
