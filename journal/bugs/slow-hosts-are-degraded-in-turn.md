# Hosts that lose CPU time are degraded in turn

**Status:** fixed in simulation. Its gain in latency on real hosts is not shown.

**Found by:** the runs of 0.4 on separate hosts, and the model-run profile of idle brokers.

**Symptom:** One run at 1,000 brokers had 795 verdicts, each of which rolled about 3,000 mostly quiet segments. While all brokers were slow, probes caused a quarter of a loop's wake-ups.

**Cause:** Three slow seconds sufficed for a verdict, which moved every range. A slow reference started a full measurement in every series.

**Fix:** Short pauses need up to seven measurements, ranges leave in proportion to their appends, and slow references make screenings rare. See [the design](../cold-and-slow-brokers.md).

**Cost:** Lasting short pauses are found after about 8 s instead of 4, and the first appends to a quiet range wait for its degraded leader.

**Test:** Four cases of `SlowHostsTest` failed without the fix.
