# Leads that nobody has confirmed

The model-run checks of 0.3 and of its fixes left these. "Seen" means observed in a run, and "read" means only reasoned from the code. Confirmed bugs are in [bugs](bugs), and the open ones in the [known issues](../docs/known-issues.md).

## Possible loss or wrong answer

- Reproduced and fixed: `seal-unclean` dropped a batch whose bad sector had recovered, and accepted an empty mount point for an unlisted broker. [Details and remaining limits](bugs/unclean-seal-drops-surviving-copy.md).
- Read: a quota's measuring broker whose clock is ahead can ignore another one's estimates for as long as the skew. Each change of the measurement's sources drops one interval's growth.
- Seen once each: 144 KafkaJS `acks=0` records were lost while brokers of 0.2 stopped for the upgrade, and 171 `acks=0` records in a drain with pauses of 350 ms.
- Reproduced, and not Seglog's: librdkafka 2.0.2 groups that use batch `consume()` miss records at rebalances, 5 to 8% on Kafka 4.4 and 5 to 6% on Seglog. With `poll()` none do. See [the runs](start-positions.md#batch-consume-in-librdkafka).
- Seen: three overloaded runs lacked 1 to 3 large `acks=0` records 10 s after their burst, without a warning. Six runs that counted after 30 s had all.
- Seen once, and not repeated: status was healthy 27 s into the hang of a disk. Later runs named the broker within 5 s, idle and under load.
- Read: a voter whose replay of a log throws leaves that shard out of its answer, so an older log can decide a disk replacement.
- Seen once: a decommission failed as cancelled after its target was restored from an active broker's backup.
- Read: a possibly stored forwarded `acks=0` batch can be dropped after 2 minutes at a range that is full of producers. A stop may not await a batch that waits behind forwarded ones beyond its timeout.
- Seen twice, and not traced: six restarts gave librdkafka with `acks=0` 10 and 6 inversions, against 2 and 4 at 231b74e8.
- Read: a sarama or KafkaJS commit that is its connection's first after the group moved away and back is not fenced.
- Seen once: two KIP-848 Java members shared ranges for 0.4 s at their start.

### Leads of Kafka producers that were run again

[Produce behind a gateway](gateway-produce.md) has the workload and all figures.

| Lead | 0.3 | 0.4 |
|---|---|---|
| A non-idempotent KafkaJS producer lost one acknowledged record at a decommission, and three with `acks=0` | Not reproduced in eight decommissions. Idempotent producers with concurrent sends lost 35 records in them, and non-idempotent ones 92 in three kills. The client's omission of a broker from a retry is the likely cause. | No producer lost a record in six decommissions. |
| One duplicate of idempotent KafkaJS at a kill | Reproduced: 29 records in three kills, all without a key. | 13 in each of three such runs, all without a key. The client partitions them anew, which is a client limitation. |
| A KafkaJS `acks=0` batch for an intact segment was dropped in a shard outage | Not run. Such a batch did not get the id of a route hint. | Fixed: `GatewayProduceTest.forwardsFirstBatchInShardOutage` fails without that id. |

## Possible outage

- Seen in the simulator: [one seed](final-checks-of-0.3.md) makes no progress, because its operator leaves two drains pending.
- Seen in two runs: after its coordinator and one member were paused together for 12 s, a classic Java group stayed in a rebalance for over 35 s. It probably awaits the session of that member's former id.
- Seen, also before the logs counted toward `state.bytes`: on brokers of 128 MiB at their topic limit, existing ranges were refused after a broker's kill, by the limit on loaded ranges.
- Seen twice: the leader of a kafka-python 2.3 group stayed without its assignment after a recreation or a full restart. By its source, it never completes a join that a metadata change starts and that outlasts the poll.
- Seen once each on busy CPUs, and not traced: a Streams restore stalled for 18 s until a killed broker returned; Java 2.8 with `client.rack` threw a `NullPointerException`; two groups stalled for 90 s during continuous faults.
- Seen once: after a renewed certificate's predecessor had expired, adding a user closed 22 sessions. No append failed.
- Seen: a backup with `rsync`, but without `--delete`, that spans a restore is refused with the advice to restore into an empty directory.
- Read: `LogFetcher` does not attach a fragment that ends in a lower term than the voter's own stale branch.
- Read: `QuotaMonitor` counts a member as having answered if it was dead at a measurement's start and is alive at its end. 118 timings of a healing partition showed no effect.
- Read: deleted replicas stay in the store's list of changes, uncounted, until its next checkpoint.
- Seen: idempotent sarama 1.22 reported 14 errors in a graceful restart, and two partitions stopped getting acknowledgements. Four restarts and two decommissions with `Retry.Max=100` did not repeat it.
- Seen once: on one core, a search by time timed out after `kill_all` in `bin/fault-suite --seed 1 --workloads 2 --brokers 6`. Appends were out for 59 s.
- Seen once, and not traced: a KafkaJS member joined again in a rolling restart of three brokers, and repeated no record.
- Seen: librdkafka 2.0.2 members appeared to hang in `close()` after a topic's deletion. One replica behind a link of 2 Mbit/s cut a native catch-up by about 90%.
- Read: an expired call can close the Raft connection to a broker that accepts no new ones.
- Seen on overloaded CPUs, and not traced: group stalls of 30 to 50 s under churn and kills.
- Seen once each on overloaded CPUs, and not traced: a cooperative Java group stalled for 48 s when a member left and a topic grew and was recreated smaller within 5 s; a static KIP-848 member got `UNRELEASED_INSTANCE_ID` after its librdkafka predecessor had run for 1 s.
- Read: a KIP-848 member that joins before the coordinator's first failed lookup of an outage can still receive an unavailable range.
- Read: one principal's small Produce requests can fill `request.memory.bytes`, and delay the larger requests of other principals.
- Seen: status does not report the refusals for a quota whose usage is unknown.
- Seen on a busy host: `dev/check-group-moves` skipped no record, but had three results outside its limits. A native group lost its members when brokers were added, sarama paused for 1,011 ms, and kafka-python repeated two records.
- Seen: just after a recreation, OffsetFetch returns no offset for a few seconds. No record was skipped.
- Read: an fsync that waits for space blocks the worker that may also run the deletions.
- Seen in the simulator: a broker that has marked a member as dead keeps that verdict while their direct link is cut.
- Seen on busy CPUs: shard elections repeated for 30 to 100 s after a kill of all brokers.
- Seen once each: a kafka-python 2.3 member never resumed after faults; a KafkaJS group stalled for 50 s after a member stopped while joining; a librdkafka scan made no progress for 172 s across several faults.
- Seen once each: `/metrics` grew from 229 to 233 series; with a refused broker of 0.1 in `--bootstrap`, status reported every shard as down.
- Seen: with exactly half of the brokers down, a Metadata request for only unavailable topics closes its connection instead of answering `LEADER_NOT_AVAILABLE`. That broker may be on the smaller side of a partition.
- Read: a Java admin client with `retries=0` may fail when the fence closes its connection.
- Seen once: KafkaJS failed a trim of a new topic with `NOT_LEADER`, probably from its ListOffsets.
- Seen: status does not mention a deletion that waits for unreachable replicas.
- Read: a cooperative Java member's `commitSync` during revocation retries until its timeout while the topic stays deleted. A second wide pattern group on a full coordinator waits without an error.
- Read: the route hints for unrecognized libraries were not run with a Java client before 2.4.
- Read: removed quotas in gossip are never pruned. [Storage leads](storage-leads.md) has those that led to no change.
- Read: with one UDP link cut, status from that broker calls no broker safe to stop.

## Tests that depend on the seed

`CpuShortageTest.recurringPausesOfAllBrokersMoveLittle` failed at 3 of 20 other seeds, and `LoadBalancingTest` at 1 of 20. Both are deterministic and pass at their own seed,
but any change that shifts the random stream can flip them. The causes are not known. The former has 23 recoveries at its seed, against a limit of 24, and 11 to 25 at seeds 1 to 12.
One more event loop task per replica report raised that to 25, and left the other seeds within 1.

[Seed-dependent tests](seed-dependent-tests.md) traces others. [Eased tests](eased-tests.md) has one more, and judges the fault tests that were changed after they failed.

## Not checked on real processes

[Promises checked](promises-checked.md) lists each promise. Most time bounds were not judged.

These fixes were not run there in full: a group's lag across the gap of an unclean seal, forwarded KafkaJS commits in an
upgrade from 0.2, and `scale-restart-strands-ranges` with default settings. The cost of checking compressed batches in each Kafka fetch was not measured.

## From the model-run checks of 3755c5ad and its fixes

- `dev/audit-promises --seed 770109 --rate 5000` violated `WRITERS_RECOVER` four times on an overloaded host, for Kafka writers with timeouts of 1 and 3 s. No other rule was violated.
- `cluster start` restarted two decommissioned brokers, which then exited.
- A cooperative Java leader with 40 s per poll completed no rebalance in 170 s, probably because the client takes one protocol step per poll. Cooperative Java groups repeated some records.
- With `auto.offset.reset=none`, a quick recreation can throw `LogTruncationException`.
- By reading: compaction during a data center outage leaves old data in two data centers until the next pass. A dead shard's queued passes may delay other topics' compaction.
- Unlike Kafka, a maximum compaction lag below the minimum is accepted.

## Closed by 0.4

Group copies, mixed clusters and KafkaJS's final errors no longer exist, and kafka-python 2 gets no version with authorized operations.

- Read: a stale copy of a group with members is not merged with a later one, and could hide its reads.
- Read: a copy of a group without topics restores departed members until their sessions time out, if the coordinator crashes before it has discarded that copy, or if the broker that saw them depart does not answer.
- Seen twice: after a topic was recreated, KafkaJS sends in a later shard outage failed with `BROKER_NOT_AVAILABLE`, although its segment was intact. The brokers had probably cached the deleted id.
- Seen: a librdkafka reader with `client.rack` stalled for about 60 s in two rolling upgrades. `rack-librdkafka-pinned-to-old-leader` is a likely cause.
- Seen twice: a drain of an upgraded cluster made all eight KafkaJS groups join again.
- Seen: in a shard outage, kafka-python 2.3's `describe_topics` raised "31 is not a valid ACLOperation".
- Seen: while a broker that was wrongly returned to 0.2 runs, restarted brokers of 0.3 can stay unready for over 30 s.
- Seen on overloaded CPUs: two owners for 1 to 2 s at a kill during the upgrade from 0.2.
