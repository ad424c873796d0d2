# Speed with Kafka's clients

All runs used six brokers of two pinned cores on one disk, and a generator on ten other cores of a shared 32-core virtual machine.

## Where the time goes

An earlier search had found only 40,000 records/s on `few-topics`, which suggested a slow adapter. That was wrong. The same code held 400,000
records/s for 6 s with a p99 of 17 ms. Its broker CPU hardly depended on the rate: 4.7 cores at 50,000 and 6.6 at 400,000.

On `many-topics` at 50,000 records/s, the brokers used 5.3 cores. System calls and wake-ups took about half of the data loop, and Kafka's decoding and
fetch sessions about a tenth. Each commit starts when the last has ended, so the brokers made 12,000 commits/s for 45,000 batches/s. Faster code would
only make more commits. The generator was saturated: Kafka's sender threads spent 7 cores, mostly on scanning partitions that had no data.

## Delaying appends (replaced)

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

## Pacing responses

The detector above delayed commits by a fixed 3 ms for one kind of client, whatever the load. A Java producer has five requests in flight at most, so
a later response slows its requests just as well, and consumers get the records at once. Responses now use the `Pacer` of the native links.

The host was too busy to measure latency, so these figures come from `KafkaPacingTest`'s model of the Java clients in the simulator: 20,000
records/s to one broker of two loops, a linger of 1 ms, and round trips of 2 ms. They count no CPU time.

| Producer connections | Per response; longest round | Requests/s | Response packets/s | Acknowledgement p99, ms |
|---|---|---|---|---|
| 8 | no pacing | 5,000 | 4,100 | 10 |
| 8 | **1 ms; 12 ms** | 4,100 | 1,900 | 13 |
| 16 | no pacing | 8,300 | 7,000 | 10 |
| 16 | 0.5 ms; 12 ms | 7,500 | 3,900 | 13 |
| 16 | **1 ms; 12 ms** | 6,200 | 2,000 | 18 |
| 16 | 2 ms; 20 ms | 4,900 | 1,000 | 27 |
| 32 | no pacing | 11,900 | 10,500 | 10 |
| 32 | **1 ms; 12 ms** | 9,800 | 2,800 | 21 |
| 32 | 2 ms; 20 ms | 7,800 | 1,900 | 33 |

Requests fall less than responses, because each round frees five slots, which the client fills a millisecond apart. Slower rounds would use up the
limit of 50 ms. At 20 records/s, the median was 5.75 ms with and without pacing.

**A wrong guess:** pace only requests with several batches. With 32 connections many requests have one, and each of those sent all waiting responses:
11,700 requests/s. A connection now qualifies once it has combined partitions, while it pipelines, and while its batches are small.

| Consumer connections | Fetches/s without pacing; at 1 ms per response | End-to-end p99, ms |
|---|---|---|
| 12 | 4,800; 2,000 | 12; 15 |
| 48 | 19,500; 2,000 | 12; 32 |

With real clients (one team at 20,000 records/s, three brokers), the generator used 8 cores and the brokers 3. Half of a consumer's time went into
preparing the next request for all its partitions, so sessions of 50 or more partitions count 4 ms per response, in rounds of their own.
A producer spent 57% of its time in `RecordAccumulator.ready`, which scans all partitions whenever a new batch wakes it. No broker can change that.

| Not built | Reason |
|---|---|
| `throttle_time_ms` as the brake | It would stop requests more precisely, but operators alert on it as a sign of an exceeded quota. |
| Moving a connection to the loop of its topics | A hash of the range selects the loop, so each request has batches for every loop. A request already crosses in one task per loop. |
| Our own codec for Produce and Fetch | After pacing, the profile of a data loop is flat: decoding and encoding take about a tenth. |

A fetch round now reads into one buffer, and skips partitions whose records the client has just consumed. Allocating and growing a buffer per
partition had taken about 7% of a data loop. These two changes were not measured alone.

## Listing all topics

At 400,000 topics the listing exceeded its estimate of 384 B of heap per topic. The broker closed the connection after each scan, and the client
retried. It had also made one lookup per topic. A scan now reads routes in pages, eight at a time, and encodes them into chunks outside the heap, to
which the responses refer. Names take 24 MB; partitions would take 200 MB, twice what librdkafka accepts, so they stop at 64 MiB. Only a topic with
a dead leader is still looked up, since that makes the shard replace it.

With 400,000 topics of 12 partitions on three brokers, at a load average of 86, Kafka's admin client took 4.4 to 6.7 s and kcat 5 s, of which 2.3 s
were its own. A listing took 1.2 s of one data loop and 1.6 s of the three control loops.

**A wrong guess:** that small pages would let appends run between them. Pages arrived as fast as the loop encoded them, and Netty polls its sockets only
once it has no task, or after a second. Each page now waits for a timer of 0.3 ms, and has 1,000 routes instead of 2,000. The acknowledgement p99 of
5,000 records/s, in ms, in alternating phases of 6 to 8 s at a load average of 50:

| Pages | Without a listing | With one by kcat | kcat's whole run |
|---|---|---|---|
| Encoded on arrival | 12, 11, 14 | 848, 197, 401 | 5 s |
| **One per timer** | 17, 9, 9 | 25, 15, 11 | 4.9 to 5.8 s |

On separate hosts, that listing of 88 MB took 7 to 9 s, and kcat gave up at its default of 5 s in all three attempts. Three quarters of it were the partitions of an arbitrary
third of the topics. Each shard's first page now has its range count, and once the sum cannot fit, partitions get only 4 MiB: kcat takes 2.3 to 2.5 s. A topic is
now also checked against the limit before it is added, because a few large topics had displaced all small ones that came after them.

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
