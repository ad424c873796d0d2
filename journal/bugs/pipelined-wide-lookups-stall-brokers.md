# Thousands of pipelined lookups of a wide topic stall the brokers

**Status:** open.

**Found by:** the model-run core check's [trim reproduction](core-wide-topic-trim-stalls-brokers.md), with `lookupTopic` in place of `trimRange`.

**Symptom:** Of 10,000 pipelined lookups of a topic with 10,000 ranges, 2,740 failed with `TIMEOUT`. Shards changed their leader 73 times, and a lookup of
another topic took 10 s. Clients of earlier releases send such lookups for their trims.

**Cause:** The control loop, which also runs Raft, encodes every route for each running lookup, with no limit on response bytes.

**Fix:** None yet. It needs a budget or pacing for these responses in the broker.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `WideLookupTest` is expected to fail. The simulator has no CPU cost, so it checks the bytes that are allocated for unread responses.
