# The baseline

Commit `a8656d4804f61927b2b4ea80759c68bbd333d94c` (tag `baseline`) is the first on which the nine-broker crash test and the
sustained-rate search both ran. It writes each byte twice: to a shared log, and later to files sorted by segment. Nothing in it is tuned.

    bin/seglog bench --workload main --brokers 6 --cores-per-broker 2

One run on a 32-vCPU AMD EPYC virtual machine with one ext4 disk, while builds and tests used the same cores and disk:

| Figure | Value |
|---|---|
| Sustained rate, held for 60 s | 26,132 records/s |
| Acknowledgement p50, p99, p99.9, maximum | 3.3, 23.2, 58.1, 119.3 ms |
| Broker CPU at that rate | 4.66 cores, 178 µs per record |
| Saturation, 5 s | 232,610 records/s (338,594 in a run on a slightly earlier commit) |
| Verification | 0 violations in 22.1 million reads of 7.4 million records |

The search failed at 59,548 records/s with a p99 of 35.6 ms and at 119,096 with 205.8 ms. The tail, not throughput, sets the
sustained rate. CPU use is nearly the same at 15,000 and at 230,000 records/s, so at low rates it is spent per frame and per
group commit, not per record.
