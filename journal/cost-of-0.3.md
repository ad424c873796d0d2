# What the fixes of 0.3 cost in speed

Release 0.2 (6dd1e1fb) and 23d682bb ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Later commits change quotas, groups,
the scheduling of rolls and the admission of Kafka frames.

```sh
bin/seglog bench --brokers 6 --cores-per-broker 2 --workload few-topics --rate 100000 --warmup 10s --duration 15s [--kafka]
```

| Client | Figure | 0.2 | With the fixes |
|---|---|---|---|
| Native | Acknowledgement p99, ms | 9.3; 8.3; 8.5 | 8.5; 8.5; 8.3 |
| Native | Acknowledgement p99.9, ms | 13.8; 12.7; 14.0 | 14.1; 12.2; 12.4 |
| Native | Broker CPU, cores | 4.2; 4.0; 4.0 | 4.1; 4.0; 3.8 |
| Kafka | Acknowledgement p99, ms | 19.8; 19.8; 19.8 | 20.0; 19.7; 19.6 |
| Kafka | Acknowledgement p99.9, ms | 24.5; 22.9; 23.2 | 25.9; 23.7; 23.4 |
| Kafka | Broker CPU, cores | 4.6; 4.4; 4.5 | 4.6; 4.4; 4.4 |

No record failed, and the runs show no cost. An earlier series, on e6bbf0fa, had a native p99.9 of 15.1 to 21.3 ms against 12.0 to 13.4 ms. That was put down to
the extra round trip of a seal, but did not repeat, although the round trip remains.

A later series on b338fca4 recorded only CPU time. The brokers used 4.1, 3.8 and 4.0 cores with the native client, against 4.5, 3.9 and 4.0 for 0.2. With Kafka's client they used
4.6, 4.6 and 4.7, against 4.7, 4.5 and 4.6.

The series on 5e8ad0d8 has a higher p99.9 with both clients. The cause was not traced.

| Client | Figure | 0.2 | 5e8ad0d8 |
|---|---|---|---|
| Native | Acknowledgement p99, ms | 9.9; 8.0; 8.5 | 8.7; 9.1; 9.2 |
| Native | Acknowledgement p99.9, ms | 14.6; 13.3; 12.2 | 15.9; 20.4; 16.3 |
| Native | Broker CPU, cores | 4.5; 4.0; 4.0 | 4.1; 4.0; 4.2 |
| Kafka | Acknowledgement p99, ms | 20.2; 20.0; 20.0 | 20.1; 19.8; 20.5 |
| Kafka | Acknowledgement p99.9, ms | 26.4; 23.8; 24.1 | 25.2; 27.1; 27.0 |
| Kafka | Broker CPU, cores | 4.6; 4.6; 4.8 | 4.8; 4.6; 5.0 |

A native series on d5b4f1ea repeats that: p99 of 10.7, 8.5 and 9.7 ms against 10.2, 9.5 and 9.6 for 0.2; p99.9 of 22.4, 17.2 and 22.0 ms against 17.9, 13.1 and 14.9;
and 4.6, 4.0 and 4.2 cores against 4.5, 4.3 and 4.2.

The last series, on ae9aba2a, recorded only CPU time. The brokers used 4.0, 3.9 and 3.8 cores with the native client, against 4.4, 4.1 and 3.9 for 0.2. With Kafka's client they used
4.8, 4.5 and 4.4, against 4.6, 4.4 and 4.5.

Saturation, TLS, compressed Kafka batches, failovers, topic churn and separate hosts were not measured. Each file in [bugs](bugs) gives its own fix's other costs.
