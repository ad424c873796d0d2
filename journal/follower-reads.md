# Reads from the reader's data center

With a replica in each of three data centers and three readers, two thirds of the read bytes crossed data centers, because only leaders pushed.
A follower had the bytes, but learned of a commit only from the range's next batch, which on a quiet range never comes.

## Commit notices

| Option | Assessment |
|---|---|
| The follower infers a commit from its own sync and the leader's | Wrong: the leader can seal lower. The mutation `READ_BEFORE_COMMIT_NOTICE` serves a batch on arrival, and seed 14 caught it. |
| One count per link: "the first N batches are committed" | 5 bytes per frame, but both ends need a queue per batch, one segment that cannot commit delays all, a frozen one needs an exception entry, and it cannot start in the middle of a link. Not built. |
| A frame at each commit | One more packet per frame, on links that are already limited by packets. Not built. |
| One entry per committed segment at the end of the next frame | Chosen. 13 bytes, which replace the 8 in each batch entry: at most 5 more per batch, and fewer when a frame has several batches of a range. |

The follower asks for notices when it gets its first reader. Links without readers thus pay nothing, and the refusal of an old leader is the version check. The
same call ends the suspension of heartbeats, without which an isolated follower would keep its readers for 15 s. A link with no frame for 5 to 10 ms
sends one for its notices; the write path's 50 ms tick would have taken half of the end-to-end limit.

Start offsets travel the same way. Otherwise a follower would serve trimmed records for the life of the segment.

## Clients

The native consumer subscribes to the local replica directly, with the existing command. It first took a follower's redirect for a failure of the
range, so an idle range's retry delay grew to a second beside a follower of release 0.1 (end-to-end p99 1.1 s in a mixed cluster). It now goes to the leader at once.

Kafka consumers must be redirected by the leader, in a response without records, since librdkafka discards them. A client whose metadata lacks the follower
returns immediately, so redirecting every time would spin. The leader serves a consumer that returns at the same offset, for 250 ms, doubling to a minute.
Serving every new partition for a second first would need no memory, but makes a short catch-up entirely remote.

## Results

Three local brokers, and one `seglog bench --workload teams -w topics=30 -w readers=1 -w producers=2 --rate 2000 --datacenter DC` per data center. Bytes are TCP
payload from `ss`, per record. The host was shared, with load averages of 50 to 130, so the latencies are mostly the host's. Native runs alternated.

| Client | Reads from | Local bytes | Between brokers | Producers, remote | Reader, remote | End-to-end p99 |
|---|---|---|---|---|---|---|
| Native | Leaders, 3 runs | 33% | 1,297 to 1,306 | 445 to 447 | 420 to 422 | 6 to 11 ms |
| Native | Local replicas, 3 runs | 100.0% | 1,302 to 1,310 | 439 to 445 | 0 | 11 to 21 ms |
| Kafka | Leaders, 1 run | 33% | 1,258 | 466 | 448 | 47 to 50 ms |
| Kafka | Local replicas, 2 runs | 100.0% | 1,269 to 1,291 | 461 to 468 | 0 | 48 to 57 ms |

A record is 626 bytes to a native reader, and 664 on its producer's connection with the reply. With three readers, 3,010 bytes crossed data centers before and 1,750 after:
4.8 and 2.8 copies of the former, or 4.5 and 2.6 of the latter. Notices needed 600 to 1,000 frames of their own for 240,000 native records, and up to 7,000 with
Kafka's burstier producer. `kcat` with librdkafka 2.0.2 read 29,000 of 30,000 records locally across a restart of its only local broker.

## On separate hosts

Six brokers and three client hosts, each with 4 vCPUs, in three sites 2 ms apart. Each site ran `seglog bench --workload teams -w readers=1`, and one more consumer that read the other two
sites' topics, so every record had a reader in each site. Bytes are TCP payload from `ss`, over 20 s. A record is 621 bytes to a native reader. No run had a violation.

| Client | Records/s | Runs | Local share of the bytes to clients | Bytes between sites per record | Copies | End-to-end p99 |
|---|---|---|---|---|---|---|
| Native, no data center | 30,000 | 1 | 33% | 3,061 | 4.9 | 25 ms |
| Native | 30,000 | 3 | 99.5 to 99.7% | 1,354 to 1,508 | 2.2 to 2.4 | 27 to 29 ms |
| Kafka | 6,000 | 3 | 94 to 98%, of the extra consumers | 2,360 to 2,586 | 3.8 to 4.2 | 94 to 114 ms |
| Kafka | 30,000 | 2 | 91 to 96%, of the extra consumers | at least 1,971 | | 161 to 365 ms per site |

The native figure is below 2.7 because leaders gather in their writers' site. Kafka producers name no site, and their responses and Metadata cross sites too. On the connections that were
examined, most of a Kafka consumer's remote bytes were Metadata responses of 54 or 108 KB. The Kafka clients took 2.5 of their hosts' 4 cores even at the lower rate, and at the higher one the extra
consumers fell behind.

## The audit

Its readers used followers, but no fault was aimed at a batch that a follower holds and the leader seals away. `inbound_partition` blocks the links to one rack. With two of them, the build
with `READ_BEFORE_COMMIT_NOTICE` violated `READ_MATCHES_FINAL_LOG`, `APPEND_FOLLOWS_VISIBLE_RECORDS`, `END_OFFSET_IS_CURRENT` and `FAILURES_ARE_TEMPORARY`, and the real one none.
The fault requires no progress while it lasts. A first version did, and one range then took no append for two minutes; that run had the mutation, and the cause is unknown.
