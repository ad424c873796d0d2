# One unavailable range delayed the start of a new native `LATEST` group in all ranges

**Status:** fixed.

**Found by:** the model-run check of the group fixes.

**Symptom:** With two of six brokers killed, a member had its assignment, but neither read nor committed a healthy range for 30 s. A member that replaced it
after 20 s skipped that range's records until then, and waited another 30 s.

**Cause:** `InitialPositions.commitEndOffsets` waited for the lookups of all ranges, each for the client's timeout.

**Fix:** It commits the ends that it has once no further lookup has completed in an interval of 1.5 s.

**Cost:** A range whose lookup takes 1.5 to 3 s longer than the others is omitted. If another member starts before its owner has committed it, it is read from its start.

**Test:** `LatestStartTest.startsAvailableRangeBeforeLookupOfOtherRangeTimesOut` failed without the fix.
