# A replacement refused to declare its failed disk lost

**Status:** fixed, unless the broker awaits the exclusion of several earlier disks.

**Found by:** the model-run operator check.

**Symptom:** With the replacement as the only bootstrap address, `declare-lost` failed with "broker 2 is running; stop it first" (RST-5).

**Cause:** The receiver took the data directory from its own table, which lists its new one.

**Fix:** It forwards the confirmed command to another broker, with the storage id of its predecessor. A late copy therefore cannot exclude the new disk.

**Failed attempts:** None.

**Cost:** None.

**Test:** `UnjoinedBrokerCommandsTest.excludesPreviousDiskThroughItsReplacement` failed without the fix.
