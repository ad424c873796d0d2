# Trimming every range of a wide topic timed out and caused elections

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** Of 10,000 pipelined `trimRange` calls for one topic, 2,625 to 8,806 failed with `TIMEOUT`. The 16 shards changed their leader 69 times, and a
lookup of another topic took 5 s.

**Cause:** `AdminCore` looked the topic up for each call, and a lookup returns every route. The control loops, which also run Raft, encoded 10,000 responses
of 10,000 routes.

**Fix:** `trimRange` and `sealUncleanly` use `SharedLookups`. While a lookup of a name runs, further calls wait and share the next one, so none uses a lookup
that began before it. A delete first sends the waiting lookups, so that they do not follow the same client's recreation.

**Failed attempts:** Rejected on paper: a cached topic id, which is stale after a recreation; and sharing within one loop iteration, as `findOffset` does,
which depends on how fast the caller submits.

**Cost:** A call that overlaps another for the same topic waits for one more lookup, at most 500 ms. Sequential calls still need one lookup each.

**Test:** `PipelinedTrimTest.sendsOneLookupPerRoundTrip` fails without the fix, with 400 lookups. In the original reproduction, all trims succeed in 1.2 s
without an election.
