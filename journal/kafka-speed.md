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
