# A Kafka offset reset gets no answer on a shard at its offset limit

**Status:** open; not traced.

**Found by:** the model-run check of the journal replay.

**Symptom:** Around a broker's pause or kill, the broker closed the connection at each retry of a reset, 2 s apart, for over 30 s. That happened in 3 of 14 runs with 96 MiB per broker, with and without
[shorter Raft logs](raft-log-and-snapshot-exhaust-heap.md), and in none of 12 with 192 MiB.

**Cause:** Not confirmed. By reading, `OffsetTable.reserveCapacity` evicts the empty entries of open sessions. The group is then discarded as fenced, and its next sessions refuse the connection's ticket.

**Failed attempts:** None; not attempted.

**Cost:** None.

**Test:** None; no deterministic trigger is known.
