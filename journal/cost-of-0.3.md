# What the fixes of 0.3 cost in speed

Release 0.2 (6dd1e1fb) and e6bbf0fa ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. e6bbf0fa has the first
version of every fix, but not the later corrections to request backpressure, disk audits, groups and the draining of producers.

```sh
bin/seglog bench --brokers 6 --cores-per-broker 2 --workload few-topics --rate 100000 --warmup 10s --duration 15s [--kafka]
```

| Client | Figure | 0.2 | With the fixes |
|---|---|---|---|
| Native | Acknowledgement p99, ms | 9.3; 8.5; 7.8 | 8.7; 8.6; 11.5 |
| Native | Acknowledgement p99.9, ms | 13.4; 12.7; 12.0 | 16.1; 15.1; 21.3 |
| Native | Broker CPU per record, µs | 41.3; 39.3; 38.7 | 39.5; 39.6; 44.3 |
| Kafka | Acknowledgement p99, ms | 19.6; 19.8; 20.0 | 19.8; 19.7; 20.4 |
| Kafka | Acknowledgement p99.9, ms | 22.5; 22.7; 24.2 | 24.7; 23.2; 25.9 |
| Kafka | Broker CPU per record, µs | 43.5; 45.9; 46.8 | 43.6; 43.4; 47.9 |

No record failed, and no read was wrong. The median p99 and CPU time are within or below the range of 0.2. The native p99.9 is about 3 ms higher in every run. The extra round trip of a seal
is the likely cause, but was not isolated. In the last run with the fixes, the virtual CPUs waited 8.2 s for the host, against 0.5 to 2.1 s in the others.

Saturation, failovers, topic churn and separate hosts were not measured. Each file in [bugs](bugs) gives its own fix's other costs.
