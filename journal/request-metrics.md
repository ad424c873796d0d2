# Request metrics

## Problem

A throttled team waited 9.6 s per append, and no metric or page named it. No metric had a label, lag existed only per query, and the only histogram was that of the disk.

## Decisions

Only the chosen designs were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Histogram | One per loop, with plain writes; a scrape adds them. | The shared one had two atomic updates per value, on cache lines that all loops write. |
| Native append latency | One value per frame, through a pooled listener. | Per batch: a clock read per batch, and a table by tag. One timed batch per connection at a time: a stall would count once, and hide the appends behind it. |
| Fetch latency | From the moment that a partition has something to read until the first records are in the response. | The request's duration, which is `fetch.max.wait.ms` for every idle consumer. |
| Quota delays | Their own counter, outside the histograms. | Inside, one throttled team would make its broker look slow. |
| Kafka's error codes | Loops for Produce and Fetch, and cached reflection for the rest. | `errorCounts` needs a response object, and building one generically decodes the response again. |
| Who measures lag | The leader of the topic's shard, with one call per leading loop. | The coordinator: it holds no group without members, which is the main case, and its description asks every shard. |
| When | While someone scrapes or watches. | Always: a quiet range would cost messages. During the scrape: its time would depend on other brokers. |
| Plots | Each broker keeps 120 windows of 5 s, aligned on the wall clock, and the usage relays add them. | In the browser: a new page would be empty. In gossip: every broker would pay for it all the time. |

## Measurements

Thread CPU time and allocation of 2 million calls in a loop, on a host with a load average above 100 on 32 cores:

| Work | Five runs, ns | Allocated |
|---|---|---|
| One request: a counter, two clock reads and a histogram value | 119, 104, 107, 100, 104 | 0 bytes |
| The error scan of a Produce response with 10 partitions | 108 (before compilation), 30, 25, 29, 29 | 0 bytes once compiled |

That is 1% of a request that costs 13 µs. No whole broker was compared with and without the metrics, because the host's noise exceeded the difference.
On three loaded brokers with one core each, a scrape of 52 kB took 34 to 74 ms, and the console's activity query 7 to 9 ms from its cache and 282 ms at first.

## Wrong guesses

- The reflection first used `getDeclaredMethods`. The unit test passed, but DeleteTopics counted no error, because its handler answers with a subclass. The system test found that.
- The latency plots were first linear. The second that the first appends took after a start then hid all later values.

## Independent test

Three real brokers of 1 GiB on four shared cores had one topic of 4,000 ranges, and 883 groups with one committed offset each: 3.5 million pairs. The times are the slowest `/readyz` in the 20 s after the first scrape, on a busy host.

| Finding | Before | After |
|---|---|---|
| A slice ended only between topics, so one task copied all pairs. Slices now end between ranges. | 1.2 s and 1.5 s in two runs | 0.05 s in one run |
| After a shard's leadership moved, the former leader reported its result until its next pass, here about 9 minutes later. Lags are now kept by shard, and dropped with the leadership. | Two brokers reported each group | One |
| With over 200 lagging groups, the console presented sums as complete. | No note | A note |

The new leader reports the shard only with its next pass. The pause still grows with the pairs, so a result of that size is up to 9 minutes old.

Latest records were right on empty, trimmed and fully trimmed ranges, with all four codecs, with values of 1 MB and 4 MB, and with 100,000 headers. A group name with quotes, a backslash and a newline was escaped in its label.
`ConsoleAccessTest` now covers stored deny rules. Only read, not run: records after a completed compaction, and skewed wall clocks, which shift a broker's part of the plots by its skew and drop it beyond 10 minutes.
