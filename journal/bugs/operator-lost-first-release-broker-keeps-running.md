# The last broker of 0.1 never learns that it was declared lost

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** During an upgrade, the last broker of 0.1 was paused, declared lost and resumed. In 3 of 3 runs it did not exit, and in two it stayed ready. It listed all other brokers as dead,
and a Kafka producer that bootstrapped from it failed. A broker of 0.2 or 0.3 exits with 3. No acknowledged record was lost.

The upgrade steps say to remove brokers only afterward, but do not mention `declare-lost`.

**Cause:** The exclusion lets `InitializationUpgrade` commit an initialization id. `MembershipService.handleDatagram` then drops every datagram of 0.1, including the ping
whose answer reports the exclusion. The reverted refusal of 0.2 had [the same bug](native-removed-old-broker-keeps-running.md).

**Fix:** A refused ping of release 0.1 is answered with the exclusion if its storage id is lost. Nothing is merged from it.

**Cost:** None.

**Test:** `FirstReleaseExclusionTest.reportsExclusionToBrokerOfFirstRelease` failed without the fix.
