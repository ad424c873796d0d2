# A new broker is degraded for its uncompiled code

**Status:** fixed.

**Found by:** the model-run checks of growth on one machine and at 1,000 brokers.

**Symptom:** Without any fault, brokers that joined a busy cluster were degraded about 12 s after their start, and had almost no writes for a minute.

**Cause:** The probes measured delay only, so a loop that was busy with uncompiled code looked like one on a faulty host. Each verdict was held for a minute.

**Fix:** Probes report the running and waiting time of the loops. A delay from own work degrades no broker whose JVM is compiling, and another only after ten measurements.
A first verdict on pauses or on the disk ends with its evidence. See [the design](../cold-and-slow-brokers.md).

**Cost:** A throttled processor is found after ten measurements instead of three. A fault of a cold broker's disk or link is not found while its loops are saturated.

**Test:** `GrayFailureTest.keepsLoadOnNewBrokerThatIsSlowFromUncompiledCode` and `GrayFailureTest.endsFirstVerdictOnSlowDiskWithItsEvidence` failed without the fix.
`GrayFailureTest.degradesNewBrokerWithFaultWhileItCompiles` shows that a faulty new broker is still found.
