# Release 0.4 on separate hosts

## Questions that one machine cannot answer

1. Is 0.4 faster or slower than 0.3 when each broker has its own disk, and the replicas are 2 ms apart? The link and the pacing were tuned without a network, and 0.3 never ran on separate hosts. The smallest
   cluster of the `teams` workload has six brokers of 4 cores and six client hosts. It also serves as a rehearsal of the next question's commands.
2. What do the brief's failures cost the released code at 1,000 brokers? The [last run at that size](time-at-scale.md) stalled for 17 s at the return of a data center, took 10 and 20 s for the stampedes, and left a new broker without appends.
   Each has had a change since, but one machine holds a tenth of the brokers, shards and clients, and the stall of 270 brokers was a third of that at 1,000. The run needs the same 100 broker hosts and 25 client hosts, and only those scenarios.
