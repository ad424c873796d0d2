# A follower's acknowledgements counted as another broker's

**Status:** fixed.

**Found by:** the model-run replica check.

**Symptom:** Broker B took over the IP address of broker A while the leader's resolver was stale. 20 segments listed A as complete although it stored
none of their records, and both other brokers were reported as safe to stop.

**Cause:** A connection named an address and a loop, but no broker. B accepted the link that was meant for A, because it was also a follower of the
segment. `FenceQuorum` likewise recorded the end offset of whichever broker answered.

**Fix:** An `Endpoint` that is derived from a member carries its broker id, which `Hello.receiver_id` transmits. Any other broker refuses the
connection before its first frame. This covers every link between brokers, and the existing checks of storage id and incarnation then identify the
process. `FenceQuorum` ignores a reply from another broker id.

**Failed attempts:** None.

**Cost:** One field in `Hello`. A link on which either side has an earlier release is not verified.

**Test:** `ChangedAddressTest.refusesConnectionThatIsMeantForAnotherBroker` and `FenceQuorumTest` failed without the fix and passes with it. The
original reproduction passes.
