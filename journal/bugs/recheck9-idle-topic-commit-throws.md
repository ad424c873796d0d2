# A Java member's first commit of an idle topic throws at any time of a shard outage

**Status:** open; a regression from 0.2

**Found by:** the model-run check of the fixes.

**Symptom:** A Java member calls `commitSync` after each poll. One of its topics has ranges without a commit, is idle for the first 20 s of its shard's outage, and then gets records.
A KIP-848 member gets `CommitFailedException` and repeats records. A classic member gets `RebalanceInProgressException`.
An application that catches neither exits. No record is lost. 0.2 throws only for records in the first 5 to 12 s of the outage.

**Cause:** `TrackedTopic.defersRevocation` and `GroupTopics.defersWithholding` leave an uncommitted range with its owner during an outage.
Its first commit is then refused, and the member loses the range.

**Fix:** None. Applications must catch these exceptions and keep polling.

**Failed attempts:** None was made. 0.2 withdraws the idle topic, but its next owner then applies `auto.offset.reset` and can skip records, which is worse.
The commit cannot succeed without its shard, and a retriable refusal blocks the healthy topics until `commitSync` throws `TimeoutException`.
Withdrawing only [empty ranges](client5-outage-skips-uncommitted-partition.md) would trade the exception for a skip when two more brokers fail.

**Cost:** This is the cost of the fix for those skipped records.

**Test:** `ShardOutageClientsTest.keepsGenerationOfMemberThatCommitsIdleTopicDuringOutage` is expected to fail.
