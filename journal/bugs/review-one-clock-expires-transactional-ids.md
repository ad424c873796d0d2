# One wrong clock expired transactional ids that were in use

**Status:** fixed

**Found by:** the model-run design review.

**Symptom:** With one of three brokers eight days ahead or behind, 2 or 3 of 12 open transactions failed with `INVALID_PRODUCER_ID_MAPPING`. Pages of aborts were deleted by the same comparison.

**Cause:** The writer stamped a register with its own wall clock, and the sweeper compared that with its own.

**Fix:** An acceptor's reply carries the time of its command, which is the upper bound of its voters' clocks, and a writer stamps at least that. The sweeper uses the lower bound of a fresh sample, as retention does.

**Rejected:** Letting the sweeper confirm each stamp by a write. It needs no field in the reply, but costs a write per idle id and delays short retentions by a sweep.

**Cost:** A sample of the voters' clocks per swept page. A writer whose clock is ahead delays its ids' expiry, as before. Stamps that 0.4 wrote are taken as they are.

**Test:** `OpenTransactionTest.oneWrongClockExpiresNoId`.
