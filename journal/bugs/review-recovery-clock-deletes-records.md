# A recovery trusted one clock, and retention then deleted new records

**Status:** fixed

**Found by:** the model-run design review.

**Symptom:** With one clock two days behind, 40 of 40 new records expired after `resume-cleanup`.

**Cause:** Rebuilt segments were sealed at the coordinator's wall clock. The expiry of producer state used it too.

**Fix:** Each inventory page has the clock of its broker after the fence, and the latest one counts. A clock that is ahead only delays expiry, and the leader lowers such seal times as it does any other.

**Not chosen:** The median of the respondents needs a right majority of the brokers, whereas the guarantee assumes one of the voters.

**Test:** `RecoveryEvidenceTest.expiresNoRecordBySlowClockOfOneBroker`.
