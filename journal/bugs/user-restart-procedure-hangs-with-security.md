# The documented rolling restart never ended on a secured cluster

**Status:** fixed in 0.5. **Found by:** the model-run check of the user documents.

**Symptom:** The loop that awaits `/readyz` ran forever without output.

**Cause:** It used plain HTTP, and `curl -s` hid the error. The Prometheus example had no TLS either.

**Fix:** Both use TLS, and curl prints its errors.

**Test:** `HealthAccessTest.passesReadinessCommandOfRestartProcedure` runs the command of the page. No test runs the Prometheus example.
