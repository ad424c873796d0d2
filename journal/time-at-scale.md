# Where the time goes on many hosts

## Questions that one machine cannot answer

1. With 1,000 small brokers, 1.3 million ranges and 2,000 clients: in each phase of the main job, do the hosts compute, send, write or wait, and which hosts finish last? One machine holds 100 such brokers, and they
   share one disk and have no network. The cluster is that of the run of 0.2, so that the figures are comparable: 100 broker hosts of 4 cores and 25 client hosts of 8.
2. Does the stall of 120 s in a data center outage return at that size?
3. With one broker per host, on 48 of the same hosts: what does an append wait for at 30,000 records/s per broker?
4. The first run collapsed during the start, so questions 1 and 2 stayed open. The simulator shows the fix only up to 96 brokers, and without the cost of real packets. Does it hold on the same cluster?
