# A delayed reset replaced the offset of a later transaction

**Status:** fixed in 0.5.

**Found by:** reading, while looking for other paths that ignore pending offsets.

**Symptom:** In the simulator, a Java client's delayed reset lowered an offset that a transaction without a member had committed since.

**Cause:** `CommitOrder` recorded the commits of members and plain commits, but not those of such a transaction.

**Fix:** It records them per range. A record per topic would starve plain commits of other ranges beside a busy job.

**Failed attempts:** The model-run check of transactions then found a regression. A Java consumer with `assign()` that alternates `commitAsync` with such transactions
on one partition had 10 and 11 of 20 commits refused, against none on 0.4. No rule separates the two cases. In both, a connection opens, the transaction commits, and the same OffsetCommit
arrives. In one it was sent before the transaction and timed out, and in the other it was sent after it. A timeout can have any length, and an earlier response on the
connection precedes the transaction in both. Exempting consumers would let their delayed commits lower the offset. Accepting only commits that raise the offset would let a delayed one skip the records that a transaction has rewound to. Waiting for the end of the stream only narrows the race. The refusal is retriable and the wrong offset is silent, so the refusal stays.

**Cost:** A Java client reconnects once to change a range that a transaction has written since it connected. Its `commitSync` then takes 129 ms instead of 11 ms, and its `commitAsync` fails retriably.

**Test:** `PendingOffsetsTest.refusesDelayedResetThatPrecedesTransaction` failed without the fix. `acceptsCommitOnOlderConnectionAfterTransaction` has the same requests and the opposite expectation, and is expected to fail.
