# Thousands of pipelined lookups of a wide topic stall the brokers

**Status:** fixed.

**Found by:** the model-run core check's [trim reproduction](core-wide-topic-trim-stalls-brokers.md), with `lookupTopic` in place of `trimRange`.

**Symptom:** Of 10,000 pipelined lookups of a topic with 10,000 ranges, 2,740 failed with `TIMEOUT`. Shards changed their leader 73 times, and a lookup of
another topic took 10 s. Clients of earlier releases send such lookups for their trims.

**Cause:** The control loop, which also runs Raft, encodes every route for each running lookup, with no limit on response bytes.

**Fix:** `ResponsePacer` encodes the responses to native reads from 2 KiB on only while their connection is writable, and yields the loop for 1 ms after each 256 KiB.
Connections take turns. A response that has waited for 2 s becomes `OVERLOADED`.

**Failed attempts:** Pacing alone lowered the test's allocation from 227 to 41 MB. Collecting the brokers of a result also allocated an iterator for each route.

**Cost:** A broker sends at most about 250 MB/s of such responses.

**Test:** `WideLookupTest` failed without the fix. The simulator has no CPU cost, so it checks the bytes that are allocated for unread responses.
On three processes with four cores, all of 10,000 pipelined lookups succeeded in 14 s without an election, and another client's lookups took at most 0.6 s.
