# Real power losses on release 0.4

## The question that one machine cannot answer

The link, the log format and the bulk files are new. Does an acknowledged record or a committed transaction survive when a real kernel loses its unsynced writes? A kill on one machine keeps the page cache, and
the simulator's disk is our own model of ext4. A follower's loss followed by its leader's, with brokers left to take over, needs six hosts that lose power separately. Two cores each suffice, and eight for the clients.

## Method

Six brokers in three data centers ran with `storage.file.bytes=1MiB`, `storage.cache.bytes=16MiB`, `data.loops=2`, `shard.compaction.min.bytes=16KiB` and no warm-up. Three loads ran at once:

| Load | What it checks |
|---|---|
| The fault suite with `--bootstrap`, 6 workloads, for 170 s | Its history, with transactions of Java and librdkafka, and a final read |
| `seglog bench` of one team at 4,000 records/s, with `--catch-up` | Every record as it arrives, and again from offset 0 after the last fault |
| The same with Kafka's client, and 250 records/s of 24 KiB | The same for bulk files |

The power was cut five times in two minutes: on one broker, and on a second 4 s later; on all; on all while a data center was cut off; and on one more. A power loss is silent, so clients notice it when they next send.
It drops buffered writes that were not synced. It keeps direct writes and tears no block, so only the simulator covers those.

## Results

| Commit | Seed | The suite | The two benchmarks | Longest stall |
|---|---|---|---|---|
| bc277bb8 | 41 | **Ended before its final read:** two offset fetches of the Java admin client timed out after 120 s | 1.42 million records, no failure or violation | 28 s; 50 s with Kafka's client |
| The same, repeated with the admin client's log | 41 | No violation in 304,000 answered appends and 973 committed transactions | The same | 28; 26 s |
| dbe668b9 | 42 | No violation in 304,000 answered appends and 965 committed transactions. It now repeats an offset fetch after 10 s, within the same 120 s, which it did 7 times. | 1.43 million, the same | 30; 29 s |

The brokers' hosts were overloaded: the first two runs had a p99 of 0.1 to 14 s between the faults. The stalls include the time without power, and a cold start under that load.

The first run's timeouts are **explained only by inference.** That client logged nothing, and both calls began 2 s before all brokers lost power. The second run's log shows that a request in flight at a silent loss waits for the
client's request timeout of 30 s, and holds up the other calls to that broker, while new connections are answered. Three such losses fell within the 120 s of the two calls. No request of the second run hung on a running broker.
