# `consume --until-end` succeeded without the records of an ended transaction

**Status:** fixed.

**Found by:** the model-run check of limits, on real brokers with full disks.

**Symptom:** A transaction had committed, but its marker found no room. The command printed none of 1,001 records, and exited with 0.

**Cause:** The search for the end waits 1 s for markers, and then returns the last stable offset. The command could not tell that answer from the documented end at an open transaction.

**Fix:** The response says how many offsets are held back, and whether by a transaction that is not open. The command repeats the search for such a range until `--timeout`. If the marker is still missing,
it prints the stable records and exits with 75. At an open transaction it warns, and exits with 0 as documented.

| Rejected on paper | Why |
|---|---|
| Reading up to the commit offset | Beside a job with long transactions, a documented use would fail. |
| Failing the search itself | A consumer that starts at the latest offset loses nothing by the lower answer, and could not start. |

**Remaining:** While an id's shards are down, its range does not know whether the transaction has ended. The command then only warns.

**Test:** `ConsumeBehindTransactionTest` failed without the fix. `CommittedSearchTest` checks the response.
