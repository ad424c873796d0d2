# K31: the fault suite once found a slow reader

**Status:** open.

**Found by:** the project's own test runs.

**Symptom:** `FaultSuiteTest` failed once at a load average of 160 on 32 cores: a reader was "slower than the producers", at offset 8,978 of 12,287.

**Cause:** Not traced. It is not known whether the reader was stuck or only short of CPU time.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** None that shows it reliably. `FaultSuiteTest` makes the check, and no trigger is known that repeats the failure.
