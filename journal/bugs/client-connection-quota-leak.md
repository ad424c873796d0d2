# Refused connections stayed in the quota of their principal

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** After `connections.max` had refused a few attempts, a principal without any open connection was locked out until a restart.

**Cause:** `RpcAcceptor` opened the session before it asked the connection limiter, and only a channel closes a session.

**Fix:** The limiter is asked first, and is released if the authentication fails. The Kafka listener already had that order.

**Failed attempts:** None.

**Cost:** A full broker answers `OVERLOADED` before it checks a certificate.

**Test:** `PeerSessionTest.doesNotCountRefusedConnectionsInTheQuota` failed without the fix and passes with it. The original reproduction passes.
