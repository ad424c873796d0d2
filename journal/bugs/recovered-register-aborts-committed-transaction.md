# A reverted register aborted a transaction that other ranges had committed

**Status:** fixed while a range remembers the marker

**Found by:** reading the documents, which stated it as a limit.

**Symptom:** Two of an id's three shards were recovered, and the third had missed a commit. Ranges without a marker then aborted that transaction, and every later one that the register had missed.

**Cause:** The copy from the one remaining acceptor passed for the current value.

**Fix:** A value stores how often its acceptors have been recovered. Two recoveries later, its first read or change asks all ranges, through the two passes of a [listing](transaction-listing-omits-open-transaction.md).
A range's entry now has its producer's last committed number, because the next transaction replaces the entry. Numbers between the register's and the highest one seen are unknown unless a range knows them, and wait for the operator.

| Option | Result |
|---|---|
| Call the current number unknown after every such recovery | Rejected on paper. It stops transactions that are really open, and the operator's only remedy is the same abort. |
| Search only when a range asks for an outcome | Rejected on paper. A new producer's fence can come first, and aborts the number. |
| Scan the segments for markers | Not built. It would cover expired entries, but reads all data of the cluster. |
| Count recoveries from the replies alone | Failed in the first test. One shard had finished its rebuild before the other had recorded its generation, so a quorum named one recovery. A rebuild now awaits that record. |

**Wrong guess:** The test assumed that the range had its marker 15 s after the commit. At half of the seeds it had none, since the test had killed five brokers under its segment. The test now writes after the kills, and requires the marker.

**Cost:** 2 bytes per entry in a seal, and 16 in a table. After two recoveries of an id's shards, also harmless ones at different times, its first use needs every shard and every active segment's leader. The ids that wait on a broker share one search.

**Remains:** If no range has written the marker, the disks are the same with and without the commit, and all ranges abort. An entry expires an hour after its marker, or with an idle range's producer state, and a later recovery can then still tear the last transaction.
So can a search that meets the only range with the marker between its leader's fence and its seal.

**Tests:** `TransactionRecoveryTest.keepsCommitThatOnlyTwoRecoveredAcceptorsHad` and `guessesNoOutcomeThatOnlyTwoRecoveredAcceptorsHad`. `keepsCommitWithoutMarkerThatOnlyTwoRecoveredAcceptorsHad` is expected to fail.
