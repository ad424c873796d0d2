# One voter without its log stopped a recovered shard at a restart

**Status:** fixed

**Found by:** the model-run check of the recovery fixes.

**Symptom:** All brokers of a shard that had once been recovered restarted, one without its Raft files. The two intact voters elected no leader. Release 0.4 has this too.

**Cause:** The fallback quorum needs the reply of every voter. A pre-vote raises no term, so the empty replica answered in term 0, and the candidate dropped that as a message of an older generation.
A voter with a backup from before the recovery did not answer at all, because only an append request or the shard map discarded its log.

**Fix:** A replica without a log takes the founding term of any message. A vote request whose log shows that its generation has had a leader discards an older log, as an append request does.

**Test:** `RestoredVoterTest.resumesRecoveredShardAfterRestartWithOneVoterWithoutItsLog`.
