# sarama's delayed commit replaced a later one after a move of its group

**Status:** fixed in 0.5.

**Found by:** reading; both cases then showed in the simulator.

**Symptom:** An offset fell from 10 to 5 if the delayed commit was its connection's first and the group had moved away and back, or if it came through a gateway after direct commits and a move.

**Cause:** sarama also fetches on its coordinator's connection, so that predates a move. To keep it open, its first commit was dated at its arrival, which proves nothing. In the second case, the successor took a member without a stored gateway connection for one without a commit.

**Fix:** Such a connection's commit is refused once with `COORDINATOR_LOAD_IN_PROGRESS`, and only its repetition is dated at that refusal. An abandoned connection repeats nothing, because these libraries have one commit in flight. Their first direct commit is stored with the member.

**Failed attempts:** Closing the connection was rejected on paper: it pauses sarama's fetches for 2 s in each planned move.

**Cost:** Named libraries other than Java and librdkafka repeat one commit after a move, and cost one write of the group per member.

**Test:** `DelayedGroupRequestTest.refusesFirstCommitOfConnectionAfterGroupMovedAwayAndBack` and `refusesGatewayCommitThatPrecedesDirectOneAndMove` failed without the fix.
