# A stop of other brokers ends a connection's write quota

**Status:** fixed before its release

**Found by:** the model-run check of the fix of [staggered stops](cluster-stop-drops-acks0-backlog.md).

**Symptom:** After two of three brokers had restarted together, sarama with `acks=0` and `write.rate=64KiB` kept appending 430 kB/s to the third.

**Cause:** The active broker removed the connection's quota to store its backlog, and ended its output. sarama never reads, so it kept that connection.

**Fix:** An active broker bypasses the quota for 5 s, and again while a stopping peer waits for the backlog.

**Test:** `QuotaAfterPeerStopTest` failed without the fix.
