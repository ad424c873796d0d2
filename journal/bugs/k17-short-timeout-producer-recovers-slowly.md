# K17: a Kafka producer with a short timeout recovers slowly

**Status:** one cause is fixed. The audit still violates `WRITERS_RECOVER` on saturated CPUs. Two runs on 15 cores, one of them of seed 770109, did not.

**Found by:** the project's own journal and test runs.

**Symptom:** 20 s after all brokers had restarted, a producer with a timeout of 1 s still failed 318 of 2,883 appends (audit seed 8306). On four real brokers, it
failed 10 to 30% of its records for 14 s after such a restart, all in topics with unordered timestamps.

**Cause:** After a batch expires, the producer starts a new epoch. `EpochGuard` compares that epoch's first batch with up to five stored ones, unless its timestamp is newer.
After the restart, those uncached reads took about 1 s. Their outcome was kept only for that epoch, whose batch had expired by then, so the next epoch started the same reads again.
Each attempt also delayed the connection's other responses by 100 ms.

**Fix:** `RetainedBatchComparison` keeps a 64-bit fingerprint of each record that it reads, so one late comparison answers every later epoch.

**Failed attempts:** None. Audit seed 770109 on four cores with 50% steal time was no use as a reproduction: Metadata requests exceeded 500 ms before any fault.

**Cost:** A collision of fingerprints fails a new batch with `UNKNOWN_SERVER_ERROR`. If the five batches have over 65,536 records, each new first record still needs its own reads.

**Test:** `KafkaRenumberingTest.answersLaterEpochsFromSlowComparisonOfExpiredBatch` failed without the fix. In two restarts of the real brokers with it, failures ended within 2 and 6 s of the first acknowledgement.

With the fix, `dev/audit-promises --seed 770109 --rate 5000 --faults kill_all,datacenter_loss` on four cores violated only `WRITERS_RECOVER`: once in one run, and six times in another.
In the latter, the cores were mostly 0 to 1% idle, the native producer failed too, and two violations preceded the first fault. Most Kafka retries after the faults were request timeouts.
