# K26: a new broker of a large cluster has no appends after 30 s

**Status:** one cause is fixed. The target is not yet shown to be met at that size.

**Found by:** the project's own journal and test runs.

**Symptom:** When 50 brokers joined a cluster of about 1,000, the least loaded one had no appends after 30 s.

**Cause:** [Cold brokers were degraded](cold-broker-is-degraded.md): 4 and 8 of 50 in two runs. The scenario also gives a share of 0 to a broker whose metrics did not arrive. A simulation of 114 + 6 brokers did not reproduce a smaller miss of the same target. See [load-balancing.md](../load-balancing.md).

**Fix:** That of the linked entry. In one run with it, one new broker was degraded and one had no sample.

**Failed attempts:** A simulation added 50 brokers to 940, which had 9,400 topics of 12 ranges, 235 producers and 14,100 records/s with a frequency inversely proportional to the topic's rank.
Every new broker stored records within 15 s. From 25 to 30 s, the least loaded one wrote 0.22 of the mean with 36100652, and 0.26 with 6dd1e1fb; about 20 of the 50 were below half of it.
The hottest topics raise that mean above the median at which balancing aims. The real run also had lost a host, and had ten times the ranges and too little CPU time.

**Cost:** None.

**Test:** Those of the linked entry.
