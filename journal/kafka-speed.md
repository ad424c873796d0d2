# Speed with Kafka's clients

All runs used six brokers of two pinned cores on one disk, and a generator on ten other cores of a shared 32-core virtual machine.

## Where the time goes

An earlier search had found only 40,000 records/s on `few-topics`, which suggested a slow adapter. That was wrong. The same code held 400,000
records/s for 6 s with a p99 of 17 ms. Its broker CPU hardly depended on the rate: 4.7 cores at 50,000 and 6.6 at 400,000.

On `many-topics` at 50,000 records/s, the brokers used 5.3 cores. System calls and wake-ups took about half of the data loop, and Kafka's decoding and
fetch sessions about a tenth. Each commit starts when the last has ended, so the brokers made 12,000 commits/s for 45,000 batches/s. Faster code would
only make more commits. The generator was saturated: Kafka's sender threads spent 7 cores, mostly on scanning partitions that had no data.

## Delaying appends

Each row is a 6 s phase of one run, in which the delay was switched between phases. The producers had one request in flight.

| Appends are submitted | Broker cores | p50, ms | p99, ms |
|---|---|---|---|
| At once | 5.8, 5.3, 5.1 | 6.1, 6.0, 6.5 | 28, 27, 27 |
| Every 2 ms | 3.7 | 7.4 | 23 |
| Every 4 ms | 3.3, 2.9, 3.2 | 9.5, 10.7, 11.3 | 28, 29, 30 |
| Every 4 ms, with a different phase on each broker | 3.7 | 8.9 | 28 |

Brokers on one host share a monotonic clock, so their rounds coincide and followers' commits merge too. Separate hosts get the last row. With five
requests in flight, rounds of 1 ms gained nothing measurable.

Delaying every request (commit 9e40ec6, removed in 192195d) would limit a sender that awaits each record to 250 records/s, and the saved CPU is otherwise
idle. Rounds of 3 ms therefore apply only to a Java connection that has written 64 partitions and sends small requests with several batches. Three
8 s phases of `many-topics` gave 4.2, 3.5 and 3.5 cores against 5.4 each before, and 10,500 disk writes/s against 30,000. The p99 was 74, 32 and 29 ms
against 40, 31 and 33.

## Fetch

| Change | Gain alone |
|---|---|
| At most one small response per 5 ms for a session of 100 partitions | Consumers used 1.6 cores instead of 2.1; no change on the brokers. Kept, as 40 microseconds per partition from 25 partitions on. |
| Start the next uncached read while the client processes a response (commit 19bc6aa, removed) | 257 against 249 MB/s for one Java consumer of one partition, which is within the noise. |

Returning a request's results from another loop in one task, and one timer per connection instead of one per request, were not measured alone.

## Other workloads

Single runs, or two where two figures are given. Kafka's tools ran in one cold JVM for 3 to 8 s, so their rates are lower bounds.

| Workload | Result |
|---|---|
| `few-topics` at 450,000 records/s for 60 s | p99 11.7 ms, 7.0 broker cores |
| `few-topics` at 100,000 records/s, with a leader change after every 4 MiB | p99 22 ms |
| Rack kill on `many-topics` at 35,000 records/s | Longest stall 541 ms |
| `ProducerPerformance`, 100 B records | 1.07 and 1.21 million records/s |
| The same with 1 kB; with zstd; with 1 MB | 137 and 175; 104 and 126; 228 and 335 MB/s |
| `ConsumerPerformance` from the start of 6 partitions, 1 kB; 1 MB | 346 and 471; 586 and 543 MB/s |
| `kcat`, 300 MB in records of 500 B: produce; consume | 0.70 and 0.62 s; 0.96 and 0.89 s |
| 100 Java consumers that each join a new group: classic; KIP-848 | Median 1.9 s, of which 1 s is the initial delay; 0.3 s |
| The same, each calling `commitSync` for 12 partitions | 21,000 to 32,000 commits/s |
| Metadata for all of 100,000 topics of 12 partitions | 43 MB in 1.7 to 2.4 s. Other requests on that loop waited up to 150 ms; the cause was not traced. |
