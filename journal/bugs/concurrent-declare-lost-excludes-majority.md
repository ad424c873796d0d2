# Two concurrent `declare-lost` requests exclude a shard's majority

**Status:** fixed. **Found by:** the model-run check of operations.

**Symptom:** Two of three voters were down with intact disks, and were declared lost at once. Both requests succeeded, so the shard needed `shard recover`. In sequence, the second is refused.

**Cause:** Each checked the quorums before the other's exclusion was stored.

**Fix:** A request first announces its intent to the live brokers with the lowest ids, and gets the earlier intents back. If one of those would make its own disk the last chance of a quorum, it withdraws and fails retryably.

| Rejected | Why |
|---|---|
| A queue on the receiving broker | The requests can reach different brokers. |
| A lock in a register | The command exists for clusters whose shards have no quorum. |
| Intents only at the shard's live voters | There may be none. |

**Cost:** One more round trip. A request whose client disappears delays a conflicting one for up to 60 s.

**Test:** `SafeStopTest.excludesOneOfTwoVotersThatAreDeclaredLostTogether` failed without the fix, through one broker and through two.
