# A delayed quota check ended a refusal after a partition

**Status:** fixed

**Found by:** a new simulator test that appends on both sides of a partition. A model-run review of the changed tests had noted its absence.

**Symptom:** Two seconds after a partition healed, a team at 126% of its quota appended again for 0.45 s.

**Cause:** A check from the start of the partition had waited in its connection. It arrived after newer ones, and its result replaced theirs.

**Fix:** A broker pings the sender on the same connection before it applies or forwards a check that would end a refusal. The sender has closed a connection that was silent for 3 s.

**Failed attempts:** Rejected on paper: comparing the estimates' timestamps. Those of a minority do not advance, so the delayed check is the newer one if it arrives first.

**Cost:** One more round trip when a refusal ends. Through `BrokerRelay`, the ping reaches only the relay, so it does not detect a delay before the relay.

**Test:** `QuotaOutageTest.bothSidesOfPartitionUseAtMostOneAndAHalfOfTheRemainingSpace` failed without the fix. During the partition, the sides stored 49 and 99 of the 100 remaining records,
which is within the documented bound. It was seen only in the simulator.
