# 1,000 brokers with release 0.1

These runs used one Zipf distribution over all topics, one producer and one reader per client host, and the placement of release 0.1.
[scale-out-runs.md](scale-out-runs.md) has the later ones.

## Results at 1,000 brokers

**Hardware.** 100 virtual machines ran 10 small-node brokers each, and 12 ran clients. Each had 4 vCPUs and 16 GiB. Racks had
40 brokers, and the round trip between sites was 2 ms. All traffic passed through a user-space tunnel on the machines' own cores, and
processor speeds differ by up to a factor of 2.

**Load.** 20,000 records/s, 40,000 during `growth`, plus 100 topics created and deleted per second. Nearly every record has its own
packets and fsyncs, so that keeps the hosts more than half busy, and a mass recovery saturates them. Append latency without a fault
was 10 ms at p50 and 23 to 31 ms at p99. The highest rate tried was 100,000 records/s, which the first run carried with a p99 of 655 ms.
That is 250 records/s per core, so **the design's 4,300 per core is not demonstrated at this size**.

These runs had one set of topics for all producers, and one reader. The second run's build was 7ac87d5 and the first run's was 389ad6c, each without a few commits that
were merged meanwhile. The verdicts are those of the second run.

| Scenario | Figure | Target | First run | Second run | |
|---|---|---|---|---|---|
| Start | 1.3 million subscriptions and first appends, on cold brokers | | 48 s | 43 s | |
| [A](images/scale-rack-loss.svg) | Active segments on the silent rack | 150,000 | 166,170 | 168,082 | |
| | Stall | 3 s | 3.8 s | 2.3 s | met |
| | 20,000 new topics each hold a record | 5 s | 7.7 s | 5.2 s; 99% in 3.8 s | **miss** |
| | All segments replaced | 10 s | 11.7 s | 12.9 s; 99% in 9.9 s | **miss** |
| | Three copies restored, including a grace period of 15 s | | 49 s | 66 s | |
| | Append p99 during repair | 25 ms | 180 ms | 30 ms, from 24 ms | **miss** |
| [B](images/scale-growth.svg) | 950 to 1,000: each new broker takes appends, from its launch | 10 s | 10.03 s | 5.3 s | met |
| | Least loaded new broker at 30 s, relative to the mean | 0.5 | 0.61 | 0.44 | **miss** |
| | Sealed segments moved by adding | 0 | 0 | 0 | met |
| | Append p99 while adding | at most doubles | 251 ms, from 218 ms | 50 ms, from 30 ms | met |
| [B](images/scale-decommission.svg) | 1,000 to 950: duration and bytes copied | | 48 s, 878 MB | 78 s, 965 MB | |
| | Append p99 while decommissioning | at most doubles | 831 ms, from 56 ms | 173 ms, from 55 ms | **miss** |
| [C](images/scale-stampede.svg) | 10,000 native clients append again | 3 s | 3.6 s | 3.5 s and 2.2 s | **miss**, met |
| | Lookup p99 of another topic on that shard | 50 ms | 76 ms | 78 and 51 ms | **miss** |
| | Reads served by the shard, in about 4 s | | 1,597 | 2,000 and 973 | |
| [C](images/scale-kafka-stampede.svg) | 10,000 Kafka Metadata clients know the new leader; they do not append | 3 s | 8.0 s† | 3.5 s | **miss** |
| | Lookup p99 of another topic on that shard | 50 ms | 733 ms† | 171 ms | **miss** |
| | Reads served by the shard, in about 4 s | | 3,712† | 2,683 | |
| [D](images/scale-shard-loss.svg) | Shard lost: append p99 of other topics | within 20%, no error | 46 ms, from 45 ms | 29 ms, from 31 ms | met |
| | Shard lost: longest append to another topic | | 0.8 s | 0.8 s | |
| [D](images/scale-datacenter-loss.svg) | Data center cut off: stall on the majority side | 10 s | 62 s | 5.3 s | met |
| | The same for appends just after it is reconnected | 10 s | 46 s | 12.8 s | **miss** |
| | Appends acknowledged on the minority side | 0 | 0 of 92,466 | 0 of 92,525 | met |
| [Starvation](images/scale-starvation.svg) | 100 starved brokers: brokers declared dead | 0 | 0 | 0 | met |
| | Segments recovered, of about 130,000 that they led | | 22,913 | 9,604 | |
| | Append p99 and longest append | | 692 ms, 8.1 s | 251 ms, 6.0 s | |
| End | Each consumer rereads 108,000 ranges | | 18 s | 14 s | |

† These clients did not name themselves as the Java client does. Like librdkafka, they got all 1,000 broker addresses in each
response, and decoding them saturated the client hosts. The second run's clients did, which is a lighter load and does not cover librdkafka or sarama.

![Latency through the loss of a rack](images/scale-rack-loss.svg)

The causes below are inferred from counters and from the code. None has been isolated by an experiment.

| Miss | Likely cause |
|---|---|
| Last segments of A | Rolls for which no client waits are limited to 24 at a time per broker, in favor of the stall. Polls were 1.5 s apart. |
| Share of a new broker | It stops within a noise allowance of the median of seven brokers, and hot ranges put that median below the mean. This is the lowest of 50. |
| Decommissioning | It began 83 s after the data center returned, with 288,000 segments to copy. |
| Native stampede | Two single-threaded followers accept 10,000 connections. |
| Kafka stampede | Nobody appends to the topic, so its recovery waits as that of any quiet range does. A client whose broker is paused waits 2 s. |
| Reconnection | The returning brokers take hot ranges while they still seal all their old segments. |

On 300 brokers at 6,000 records/s (about b5365da), a rack loss stalled appends for 1.4 s and all its segments were replaced in
8.7 s. A data center loss stalled them for 5.1 s, and decommissioning raised p99 from 23 to 78 ms.

### Controls

Each ran once on 300 brokers with 3,000 topics, 6,000 creations, 3,000 stampede clients and 512 MiB heaps (about b5365da).
To turn the stampede defenses off, apply `system-tests/controls/no-lookup-coalescing.patch`, and start the brokers with
`--set metadata.cache.bytes=0 --set metadata.queue.bytes=1GiB --set metadata.relay.min.brokers=99999`.

| Control | Figure | Control | Seglog |
|---|---|---|---|
| A with 1 shard against 38 | Stall | 1.8 s | 1.4 s |
| | New topics each hold a record | 4.0 s | 3.6 s |
| C (Kafka) without defenses | All clients know the new leader | 4.6 s | 3.2 s |
| | Reads served by the shard | 13,644 | 1,381 |
| | Lookup p99 of another topic | 844 ms | 153 ms |
| C (native) without defenses | All clients append again | 1.6 s | 1.6 s |
| | Reads served by the shard | 3,444 | 425 |
| | Lookup p99 of another topic | 41 ms | 56 ms |

One shard is enough for the 4,200 segments of that rack. On 1,000 brokers with 10,000 topics and 20,000 creations, an older
build (about 05cf6c0) stalled for the whole 20 s fault with one shard, and for 3.3 s with 128 shards and ten times the ranges.

### Cost per broker by cluster size

`bin/scenario steady`, with 3,900 active replicas and 20 records/s per broker, once per size, on builds from b5365da to 7ac87d5.
Process figures come from `dev/footprint DIRECTORY` on every host.

| Brokers | 10 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Hosts; shards | 3; 16 | 10; 16 | 30; 38 | 100; 128 |
| Append p50 and p99 (ms) | 8.9, 16 | 11, 25 | 11, 33 | 10, 27 |
| CPU under load (% of a core) | 14.9 | 10.5 | 10.2 | 10.7 |
| Records/s per core used | 134 | 190 | 196 | 187 |
| Private memory, mean and maximum (MB) | 90, 95 | 73, 89 | 76, 100 | 92, 150 |
| Threads, maximum | 22 | 23 | 23 | 24 |
| Sockets, mean and maximum | 74, 80 | 117, 242 | 147, 283 | 196, 339 |
| Gossip sent (bytes/s) | 1,533 | 1,539 | 1,543 | 1,544 |
| Idle CPU after the load (% of a core) | 2.9 | 2.2 | not measured | 6.2, just after all faults |
| Bytes written by the busiest broker in 5 s, relative to the mean | 1.18 | 1.68 | 2.59 | 4.31 |
| The hottest range alone | 0.07 | 0.49 | 1.31 | 3.93 |

- The rate is offered, not a maximum, and fixed costs dominate the CPU. The rate per core is within 5% from 100 to 1,000 brokers. At
  10 it is lower; there, each broker hosts eight shard replicas.
- The limit of 1.5 for the busiest broker is **missed** at 100 and 300 brokers. The data centers of the 100 had 40, 30 and 30 brokers,
  which alone gives 1.11. At 1,000 brokers one range exceeds the limit; 75 s after the rack loss, the busiest broker had 3.97.

## Small-node profile

The launcher selects it at `--memory-per-broker 256MiB` or less, or with more than two brokers per core. It uses one event loop,
the serial collector, the C1 compiler and a small tail cache. On any broker, default memory budgets follow the heap. Before it
starts 8 or more brokers, the launcher spends about 15 s on a training run for a class cache that they share.

| Figure | Target | Measured | |
|---|---|---|---|
| Private memory with 3,900 active replicas, up to 300 brokers | 100 MB | mean 73 to 90 MB, maximum 100 MB | met |
| The same at 1,000 brokers | | mean 92 MB, maximum 150 MB | **miss** |
| The same just after all faults | | mean 124 MB, maximum 209 MB | **miss** |
| Threads without a fault | 24 | at most 24 | met |
| Start of 3 brokers until they listen, launcher included (measured before 9da1021) | 2 s | 1.4 s (11 brokers on 8 cores: 3.1 s) | met |
| Idle CPU with 3,900 active replicas | 1% | 2.2 to 2.9% on these machines | **miss** |

## Capacity model

These figures are **calculated**, not measured. The design point is 4,000 brokers of 32 cores, 512 shards, 5 million ranges and
a peak of 560 million records/s. A record takes 600 bytes, and is stored and read three times. A rack loss at
that size is also [simulated](../docs/internals/simulation.md#the-design-point).

| Resource | Calculation | Result |
|---|---|---|
| Appends led per broker | 560 million / 4,000 | 140,000/s |
| Disk writes per broker | 140,000 × 600 B × 3 | 252 MB/s |
| Network per broker | in: 3 copies; out: 2 followers and 3 readers | 2.0 and 3.4 Gbit/s |
| CPU per broker | 140,000 × 20 µs, the cost at the [sustained rate](../docs/operating/performance.md) | 2.8 cores |
| Ranges per shard | 5 million / 512 | 9,800; measured with 10,200 |
| Rolls per shard, with 1 GiB segments | 336 GB/s / 1 GiB / 512 | 0.6/s; one small-node shard opened 7,300 segments/s |
| Seals per shard after a rack loss | 150,000 / 512 | 290; measured with 1,300 |
| Recoveries per shard after a data center loss | 9,800 / 3 | 3,300; measured with about as many |
| Broker connections of a shard leader | one relay per rack | about 100 |
| Gossip per broker | independent of the cluster size | 1.5 kB/s |
