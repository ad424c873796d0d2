# K14: a secured broker could open unauthenticated loopback ports

**Status:** fixed.

**Found by:** the project's own journal, by reading.

**Symptom:** With `security.dir` and an explicit `warmup=true`, the temporary cluster of the warm-up listened on loopback without TLS or
authentication for a few seconds of each start.

**Cause:** Security only changed the default of `warmup`.

**Fix:** A secured broker never runs the warm-up.

**Failed attempts:** None.

**Cost:** A secured broker that had set `warmup=true` now loads its recovery code during its first real failover, as other secured brokers do.

**Test:** `WarmUpTest.opensNoUnauthenticatedListenerOnSecuredBroker` failed without the fix and passes with it. There was no script.
