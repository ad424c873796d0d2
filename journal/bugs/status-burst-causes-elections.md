# Concurrent status requests caused elections and false alarms

**Status:** fixed.

**Found by:** the model-run check of the fix for brokers that accept no new connections.

**Symptom:** On three secured brokers, 1,000 concurrent status requests caused 8 to 16 elections, and status blocked every stop.

**Cause:** Each request ran its own `ConnectionCheck`, with up to 64 TLS handshakes.

**Fix:** The requests that arrive during a check share the next one. The burst then took 0.3 to 0.5 s, without an election.

**Failed attempts:** None.

**Cost:** A request can wait for two checks.

**Test:** `ConcurrentStatusTest` failed without the fix.
