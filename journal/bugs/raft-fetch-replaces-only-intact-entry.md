# A damaged voter replaced the only intact copy of a committed entry

**Status:** fixed

**Found by:** a model-run review of [the repair of damaged logs](k22-journal-damage.md), as a lead. Scripted Raft tests confirmed it.

**Symptom:** A and B committed an entry of term 2 in term 4, while C had an uncommitted entry of term 3 at that index. Then B lost that entry, and A the next one.
Each entry had an intact copy, but A replaced its own with C's, and the shard stayed down for good. It also stayed down if B reached C before A.

**Cause:** `LogFetcher` took entries from any log that ended later than its own. Damage hides the real end of the own log, so a stale branch can seem more up to date.

**Fix:** A request names the positions at which a fragment could be attached. Only a member whose log has one, or whose snapshot is beyond one, answers, and it sends no entry past it.
The source's last position no longer matters. The latest fragment is attached first, and none during a transfer, because a stale one could undo the transfer.

**Failed attempts:** Rejected on paper: never truncating. A voter whose damaged record had replaced a stale tail could not close its gap.

**Cost:** A voter no longer copies a log that reaches none of its fragments. Of 3,000 final disk states of `RaftSimulation` with damage on any member, 933 elected a leader before and after the change, and one only before it.
There all three voters had lost their logs, and one could win with a removed member's log. Of 6,000 random histories with one damage per voter, 10 stayed down before and 8 after; those 8 were not analyzed.
The two messages are new in 0.3, so no release is affected.

**Open:** By reading, a fragment that ends in a lower term than the voter's own stale branch is not attached, although it stays on the disk.

**Test:** `DamagedLogTest.keepsOnlyIntactCopyInsteadOfFetchingStaleBranchOfHigherTerm` and `fetchesMissingEntryAfterContactWithStaleBranchOfHigherTerm` failed without the fix. On real processes, 37 rounds of damage on two voters all recovered, but none was aimed at a stale branch.
