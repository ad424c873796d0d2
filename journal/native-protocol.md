# The native protocol and the Java client

## Problem

On the `main` workload, 12 producers write to 7,200 ranges, so most batches hold one record, and each of 3 consumers follows
every range. Any cost per idle range, or any future, timer or protobuf message per batch, dominates. A client must also
leave a failed leader within a fraction of a second, without thousands of clients asking the shards at once.

## Decisions

The rejected options below were rejected by reasoning. None of them was built or measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Replies to appends | One-way messages; each batch is answered alone, by a tag | One response per request: a range in recovery would hold back the whole frame |
| When a reply carries a route | The tag holds 8 bits of the client's route epoch | Always: it doubles the reply. A record of what each client knows: state per connection and range. A collision only delays a hint |
| Linger | One timer per producer | One per batch: more timers and smaller frames |
| Tail reads | Push, with credit per connection | Fetch sessions add a round trip. Credit per range makes memory grow with the ranges |
| Failure detection | The client pings only while work is pending; a broker sends heartbeats only while it has paused reading | Constant heartbeats cost idle CPU. With pings alone, backpressure looks like a failure |
| After an abandoned batch | Keep the sequence until the broker reports the gap, then start a new epoch for that range | Reusing the sequence acknowledges a new batch as a duplicate. A new producer id lets a delayed copy be stored out of order |
| Producer memory | A topic holds at most what is free; stalled topics get nothing above half | A share per hash bucket blocks healthy topics at a shard boundary. With the first rule alone, N stalled topics leave 1/(N+1) free |
| Catch-up reads | Four in flight, over offset intervals estimated from the mean record size | One at a time leaves the disk idle for each round trip |
| Validation of compressed batches | Decompress through a window of one record | Decompressing the whole batch needs more memory than a small broker has |

`deliveryTimeout` was first allowed up to 12 hours. A broker under memory pressure may evict a producer that has been idle for
10 minutes, after which a retry of its first batch would be stored again, so the limit is now 10 minutes.

## Cost of the client

One client ran against six stub brokers in the same JVM, which acknowledge at once or push 530-byte single-record batches,
with Zipf traffic over 600 topics of 12 ranges. The stub is not in the repository. Each figure is 3 s after a 5 s warm-up,
on a 32-vCPU machine with a load average of about 25 from other work.

| Case | Event loop, cores (three alternating runs) | Calling thread, cores |
|---|---|---|
| Producer, 83,000 records/s | 0.54, 0.51, 0.50 | 0.20, 0.15, 0.16 |
| The same, with an uninstrumented heap buffer per batch | 0.49, 0.44, 0.52 | 0.16, 0.14, 0.15 |
| Consumer with a handler, 1,000,000 records/s | 0.89, 0.86, 0.90 | |

The second row is within the noise, so that change was not kept. Profiles attribute about 40% of the producer run's Java
samples to allocating the batch buffer and the facade's copy of each record. In the consumer run, about 20% are a `ByteBuffer`
slice per checksum, and about 25% the dispatch by subscription id.

An attempt to measure fixes for those two (one flat view per frame, and a primitive map with scattered ids) was invalid,
because the stub assumed consecutive ids. They were not kept, and remain the first things to try.
