# Idle HTTP connections blocked health checks

**Status:** fixed.

**Found by:** a model-run reading of the code.

**Symptom:** With 128 connections that clients kept alive, as console tabs do, `/healthz` failed.

**Cause:** The JDK's server keeps up to 200 idle connections, more than the limit of 128 on all.

**Fix:** It keeps at most 32.

**Failed attempts:** None.

**Cost:** Further clients reconnect for each request. 128 requests in progress still fill the server.

**Test:** `MonitoringTest.answersHealthCheckWhileManyClientsKeepConnectionsAlive`.
