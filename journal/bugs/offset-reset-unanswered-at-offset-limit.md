# A Kafka offset reset gets no answer on a shard at its offset limit

**Status:** one cause is fixed in 0.5. The original runs have no trace, and were not repeated.

**Found by:** the model-run check of the journal replay.

**Symptom:** Around a broker's pause or kill, the broker closed the connection at each retry of a reset, 2 s apart, for over 30 s. That happened in 3 of 14 runs with 96 MiB per broker, with and without
[shorter Raft logs](raft-log-and-snapshot-exhaust-heap.md), and in none of 12 with 192 MiB.

**Cause:** After a refused commit, the session sent an empty one to fence it. That made its empty entry evictable, so another topic's entry replaced it, and the whole group was discarded as fenced.
With little memory, `CommitOrderCache` lacked some of its topics, whose next sessions then refused the retry's connection.

**Fix:** A refusal for capacity has no effect to fence. The session sends the empty commit only when it closes.

**Failed attempts:** Pauses and restarts closed no connection twice in a row with 4 or 60 topics, nor with 200. A second group that competed for the capacity closed 1 of 10. No fault is needed: one group with more topics
than the cache holds had 4 of 10 resets closed. No test closed every retry, as the real runs did.

**Cost:** The empty entry of a refused group keeps its 512 bytes until the group is idle, or until it expires if its coordinator crashes.

**Test:** `ResetAtOffsetLimitTest` failed without the fix.
