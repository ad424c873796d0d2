# A slow link at the lowest broker id stops every topic with a quota

**Status:** fixed

**Found by:** the model-run check of the fixes. It is a regression of the fix for [K28](k28-quota-fails-open.md).

**Symptom:** With a delay of 0.9 s each way at broker 0, the four other brokers refused an almost empty prefix for 20 to 25 s of 70 s.

**Cause:** Broker 0's checks arrived, but their answers exceeded its timeout. It discarded such measurements, and its checks without a result kept postponing
the takeover until the leases ended.

**Fix:** [Every measurement has a result](quota-minority-refuses-appends.md), and the brokers that it does not count measure by themselves. Of successive checks
without a result, only the first postpones the takeover.

**Failed attempts:** None.

**Cost:** None.

**Test:** `QuotaOutageTest.slowMeasuringBrokerStopsNoAppends` failed without the fix.
