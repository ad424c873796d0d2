# On full disks, a range whose replicas differed could not be recovered

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** After a crash with one record only on the leader, and less than the reserve free everywhere, the range could be neither read nor trimmed.

**Cause:** A recovery must put the longest tail on two brokers, and a `FULL` store refused that copy.

**Fix:** The tail of a recovery may use half of `storage.reserved.bytes`. The other half stays for seals, deletes and the cleaner.

**Failed attempts:** None.

**Cost:** None. With less than half of the reserve free on every other broker, which takes another program or a very long tail, the range still waits
for space.

**Test:** `FullFollowerRecoveryTest.copiesTailIntoTheReserveWhenNoOtherBrokerCanTakeIt` failed without the fix and passes with it. The original
reproduction passes.
