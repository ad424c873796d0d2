# The check of the speed changes of 0.5

A model that wrote none of them ran 3 to 7 real brokers of b792e529 and dd41a2f5 on an overloaded host. The faults were kills of one or all brokers, pauses, cuts, 8% packet loss, stops, drains, joins and decommissions.
Native and Kafka's Java clients wrote beside topic churn, and read everything again. No record was lost, duplicated or reordered, and no lookup was stale. It found [one exit of a broker](bugs/metadata-request-completed-twice.md).

| Run | Records/s | Acknowledged, millions |
|---|---|---|
| 1,000 ranges; 5,000 with relays. Their later faults came after a cap on disk use had ended the writes. | Up to 780,000; 435,000 | 43.6; 19.6 |
| Brokers of 256 MiB, with the native client of 0.4 | 100,000 | 11.2 |
| Two loops, with relays | 100,000 | 17.0 |
| Kills during sorting. Another such run was not read to its end within 100 s. | Up to 50,000 | 3.4 |

Beside those, 600 simulator seeds passed, and 99 of 100 combined ones; seed 4075 exceeded its bound on `state.bytes`.

## Not checked

- The append throttle with TLS and quotas, mixed overload by native and Kafka producers, and connection stampedes
- A first batch without a lookup on a cut-off leader, after its topic's deletion
- Deferred rolls, which may delay `segment.ms` and retention by 30 s
- Graceful stops under overload, which took up to 30 s, against 0.4
- The time of cold reads from the smaller frames that sorting now writes
- A delayed version 1 batch through a proxy into a recreated topic, and fences of many leased ids
