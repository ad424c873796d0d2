# A delayed reset or group deletion undid later commits

**Status in 0.3:** fixed for native and Java clients, and for a paused coordinator; open for a request of another Kafka library that the network delays, if it timed out and was not repeated

**Status in 0.4:** Fixed for outages of 5 s or more; otherwise shared with Kafka (L3 of [the known losses](../known-losses.md)).

**Found by:** the project's own documents, and by reading for the deletion.

**Symptom:** A late reset overwrote a later one after a minute without commits, one on an older connection, or the commits of members, and landed in a
recreated topic. A late deletion removed later commits. After a coordinator crash, a group with members was described as empty.

**Cause:** The order of tickets was lost with the idle group, and compared only tickets, not the times of the writes. Deletions had no ticket. A
description ignored the shard's `has_members`.

**Fix:** `CommitOrder` compares a ticket with the time of every other sender's write, and also admits deletions. `CommitOrderCache` carries it to the
next session; without an entry, older tickets are refused. A deletion leaves an empty entry, which another coordinator sees. The native client fetches
a ticket, and older ones get that of their connection. A group that awaits members is `PreparingRebalance`.

A paused coordinator acknowledges no commit, so later commits are on another one, and fence every older ticket. A connection that it accepted after the pause had a
new ticket, and its deletion removed them. Such a ticket is now that of the start of the pause.

**Failed attempts:** librdkafka's admin client repeats nothing. Under the full rule, it would fail whenever a consumer had committed since it
connected, because a delayed request and a new one on an old connection are the same bytes. Such libraries are fenced only by their own repetition, or
another newer reset or deletion. A released native client is not fenced if a paused broker accepts its connection late.

No fix exists for a delay in the network. In two histories, the coordinator receives the same bytes at the same times: a connection opens, members commit and leave, and a reset
arrives. In one, the reset timed out before the commits. The other has no fault: an operator stops the consumers, and resets them with a client that was already
connected. That is how a reset is meant to be used, and librdkafka would report a refusal as a failure.

**Cost:** One reconnect when a Java admin client changes offsets that were written since it connected. 512 bytes per topic of a deleted group until
the retention ends, or the shard needs the memory.

**Test:** `DelayedGroupRequestTest` and `DelayedNativeDeletionTest` failed without the fix, as did `keepsCommitsThatFollowRequestToPausedCoordinator` for the new connection. `refusesTimedOutLibrdkafkaResetThatPrecedesMemberCommit`
is expected to fail. There was no reproduction on real processes.
