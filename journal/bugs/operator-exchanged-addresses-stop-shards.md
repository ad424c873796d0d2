# Brokers on each other's former addresses regained no quorum

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** Three brokers restarted on exchanged addresses. All were alive, and no shard had a quorum after 150 s.

**Cause:** The Raft transport connected to the address in the hints, where another broker dropped its messages. The real peer's own connection kept
resetting the silence timeout. The same happened if the former host was silent.

**Fix:** The wrong broker refuses the connection (`Hello.receiver_id`), and `PeerTransport` reconnects whenever the member's address or process
changes.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ChangedAddressTest` failed without the fix and passes with it. The original reproduction passes.
