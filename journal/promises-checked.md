# Each promise, as the model-run checks found it

At 231b74e8, three independent checks ran real brokers and clients under faults, on a busy host, so time bounds are approximate. "Histories" are four recorded runs with all clients,
checked by a separate checker; none had a loss or a wrong answer, and two had long outages on overloaded CPUs. [Bugs](bugs) has the current state of each broken promise.

Three others checked 36100652, and the checks of its fixes added some finds. Their nine histories also discarded unsynced data on ext4, and had no loss or wrong answer.
In that column, "held" means that no run broke the promise: many runs covered only a part of it, and none judged a time bound. Neither column repeats the README's known issues.

| Promise | At 231b74e8 | At 36100652 |
|---|---|---|
| B1 | held (histories) | held |
| B2 | held (histories); broken after a salvage (store-salvage-ignores-unlisted-copy) | held |
| B3 | held (histories) | held |
| B4 | held with three voters killed; broken for MirrorMaker (client7-mirrormaker-discovery-stops) | broken (kafkajs-omits-partition-of-outdated-routes) |
| B5 | broken (core-added-broker-gets-no-segments); no append failed | held |
| B6 | held at 6 to 11 brokers (histories); scale not checked | broken (groups-fenced-java-commit-waits-for-itself) |
| B7 | held (sealed segments unmoved after growth) | not checked |
| DUR-1 | held (no acks=1 answer within 400 ms with two disks blocked) | held |
| DUR-2 | held for kills of all, old, empty and damaged disks (histories); real power loss not checked | held |
| DUR-3 | broken (core-gap-batch-crashes-kafka-python, core-until-end-stalls-after-salvage, store-salvage-ignores-unlisted-copy); otherwise held in 206 salvages and 11 seals. One run lost 35 undamaged records, apparently the documented whole-chunk damage in log files | broken (store-active-salvage-ignores-unlisted-copy, store-triple-damage-blocks-sealed-segment) |
| DUR-4 | held for lost brokers and damage; 5 min period not checked | held |
| DUR-5 | held (histories, storage-scrub-skips-cached); 12 d not checked | held |
| DUR-6 | held (both topic-*-acks0-backlog scripts) | held |
| DUR-7 | held (spread and voters; a random run replaced six voters); racks not checked | not checked |
| ORD-1 | broken (store-salvage-ignores-unlisted-copy); held in histories | held |
| ORD-2 | held (histories) | held |
| ORD-3 | held (histories) | held |
| ORD-4 | held for 3 min across restarts (1,000 retries); 24 h not checked | not checked |
| ORD-5 | held (histories) | held |
| ORD-6 | held (histories) | held |
| TOP-1 | held (histories) | held |
| TOP-2 | held (histories) | held |
| TOP-3 | held (client-admin-request-applied-twice) | held |
| TOP-4 | held (3.03 s) | held |
| TOP-5 | held (ten invalid configs, case, spaces) | held |
| TOP-6 | held | held |
| TOP-7 | held (Kafka for creation only) | held |
| ISO-1 | held for lookups, creates, alters and rolls; commits not checked. One librdkafka UNKNOWN_TOPIC_OR_PART is N10. Broken for sarama and aiokafka (client7-single-topic-reported-absent) | broken (restricted-listing-omits-unavailable-shard) |
| ISO-2 | held | not checked |
| ISO-3 | held; 1.7 s not measured | not checked |
| ISO-4 | held (4.9 s, then OVERLOADED) | not checked |
| ISO-5 | held with a majority of brokers alive. With exactly half alive, Metadata for only affected topics closes the connection (deliberate in MetadataHandler.sendNamedTopics) | broken (restricted-listing-omits-unavailable-shard) |
| ISO-6 | held for one librdkafka member; broken for older clients (client7-discarded-member-id) | not checked |
| ELA-1 | held for adding and decommissioning; broken with a nearly full shard (operator-added-broker-fills-shard) | held |
| ELA-2 | broken (core-added-broker-gets-no-segments); it also took 40 s once, on overloaded CPUs | not checked |
| ELA-3 | held (two at once, exit 3, no rejoin); activate not checked | broken (operator-join-undoes-activation) |
| ELA-4 | held | held |
| ELA-5 | held for placement.group (12 topics on 2 leaders); the rest not checked | not checked |
| RST-1 | held (histories) | held |
| RST-2 | held (670 ms at a pause) | not checked |
| RST-3 | held (three histories), slowly on short CPUs; a fourth was inconclusive | broken (journal-replay-exhausts-heap) |
| RST-4 | held (three data centers in turn); status text not checked | not checked |
| RST-5 | held (histories, operator-late-mount-overwrites-identity) | broken (operator-replacement-refuses-declare-lost) |
| RST-6 | held (replica-quarantine-deletes-last-copy) | not checked |
| RST-7 | held for an index and the identity, plan and catalog copies; torn writes not checked | held |
| RST-8 | held (hung disk; histories with ENOSPC; storage-codec-lost-at-descriptor-limit) | held |
| RST-9 | held only for storage-catch-up-reads-exhaust-memory; stampedes not checked | not checked |
| RET-1 | held (histories with one clock off by up to 400 d) | held |
| RET-2 | held approximately (15.9 s against about 15, on busy CPUs; lowered: 2.1 s) | held |
| RET-3 | held (histories) | held |
| RET-4 | held (histories, core-trim-to-end-applied-twice) | held |
| RET-5 | held (storage-delete-keeps-space) | held |
| CMP-1 | held (histories); stored codec not inspected | held |
| CMP-2 | held (histories; removed after 21 s, last record kept) | held |
| CMP-3 | held for native; Kafka's error not checked | held |
| CMP-4 | held for both lags, ratio and tombstones; producer delay was shortened | held |
| CMP-5 | held (histories with partitions and decommissions; with unclean seals); expiry delay not checked | held |
| LIM-1 | held; 64 MiB not checked | held |
| LIM-2 | not checked (only 1,000 producers) | not checked |
| LIM-3 | held for names and ranges, except that `.` and `..` are refused; groups and shards not checked | held |
| LIM-4 | held only for core-topic-configs-exhaust-heap; the rest not checked | broken (raft-log-and-snapshot-exhaust-heap) |
| LIM-5 | held for frame sizes, 30 s without HELLO and client-connection-quota-leak; subscriptions and handshake not checked | not checked |
| LIM-6 | held for an 8 MB batch and a listing of 2,300 topics; exact page sizes not checked | not checked |
| QUO-1 | held (native write and read rates, Kafka create rate; client-connection-quota-leak) | not checked |
| QUO-2 | held (histories) | held |
| QUO-3 | held without faults (1.8 s); failure of the measuring broker not checked | held |
| QUO-4 | held (set during a shard outage); two disks not checked | held |
| QUO-5 | held (sizes, DescribeLogDirs); flags not checked | held |
| NAT-1 | held (four calls throw on the event loop; flags of seven codes; thread safety only by one shared client) | held |
| NAT-2 | held (clients 0.1, 0.2 and current in kills, a pause, cuts and shard outages: no loss, duplicate or reordering) | held |
| NAT-3 | held (close waits, abort fails, send after close throws) | held |
| NAT-4 | held (5,000 keys against murmur2, recreation, added range after 52 s; not above 180 topics) | held |
| NAT-5 | held (3 s, then OVERLOADED; interrupted thread; not on the event loop) | not checked |
| NAT-6 | held (fault runs, group members and compacted scans; the memory bound was not measured) | held |
| NAT-7 | held (out of range, seek, delete, close) | held |
| NAT-8 | held (Java's preferred replica in three data centers; native and librdkafka rack readers missed nothing in faults, locality not measured) | held |
| NAT-9 | held (maxPollInterval of 4 s) | held |
| NAT-10 | held (four codecs from both producers, all 600 records equal in Java's consumer; missing zstd is named; the native comparison hit its poll limit at 455) | held |
| NAT-11 | held (failover in kills, a pause and cuts, with gaps up to 4 s on the busy host; the 0.7 s bound was not measured) | held |
| NAT-12 | not checked (only that a malformed frame gets a connection failure, and that the Kafka listener refuses a keyless batch) | not checked |
| KAF-1 | held (15 client configurations changed only the bootstrap address; mixed groups) | broken (groups-coordinator-crash-skips-uncommitted-range) |
| KAF-2 | held (Java 0.11 to 4.4; unsupported and malformed requests close and are logged; not every version) | not checked |
| KAF-3 | held (produce and groups across rolls and kills, all but sarama 1.62; no KafkaJS admin). client7-discarded-member-id and client7-single-topic-reported-absent concern these clients in shard outages. | broken (kafka-kafkajs-leader-change-skips-records) |
| KAF-4 | held | not checked |
| KAF-5 | held (INVALID_RECORD, OFFSET_OUT_OF_RANGE; overload and the admin wait not checked) | not checked |
| KAF-6 | held (Java across a recreation; state expiry and the error count not checked) | held |
| KAF-7 | not checked | not checked |
| GRP-1 | broken (client7-trimmed-successor-skipped); mixed groups skipped nothing under churn, cuts, a kill and a pause | broken (groups-coordinator-crash-skips-uncommitted-range, native-commit-lands-in-recreated-topic) |
| GRP-2 | held (fetches after member and memberless commits; lag; atomicity not checked) | held |
| GRP-3 | held (fuzzer: no gap, and two owners only around coordinator failures; no forged or delayed commits) | broken (groups-fenced-java-commit-waits-for-itself) |
| GRP-4 | broken (client7-leave-lost-in-handover); seven steady groups did not rebalance in three drains and a restart | broken (kafka-kafkajs-leader-change-skips-records) |
| GRP-5 | held (two kills: classic Java and aiokafka groups kept their assignments, KIP-848 groups rejoined without a gap) | broken (groups-coordinator-crash-skips-uncommitted-range) |
| GRP-6 | held (at most 5.1 s, pattern 5.9 s) | broken (native-poll-throws-after-smaller-recreation) |
| GRP-7 | broken (client7-reset-wrong-error, only the error code); refusals held; the 45 s and delayed resets not checked | held |
| GRP-8 | held (silent member removed after 30 s; offsets deleted with the topic; retention not checked) | broken (native-commit-lands-in-recreated-topic) |
| CON-1 | held (two Streams instances in kills, a cut, a pause and a shard outage: no gap; no repeat at the coordinator's kill) | held |
| CON-2 | held in part (two distributed workers with own source and sink connectors in the same faults; Debezium and a worker kill not checked) | not checked |
| CON-3 | held (records, configs and offsets equal after the same faults; the group was not restarted on Seglog); client7-mirrormaker-discovery-stops delays new topics in an outage | held |
| CLI-1 | held (the README's cluster commands and Quickstart on own ports; bin/test and the automatic build not checked) | not checked |
| CLI-2 | held (exit statuses 0, 1, 2, 75, 141; --json, --help, stdout and stderr) | held |
| CLI-3 | held (start, stop, add, remembered options, bad JVM option, copied directory; minor: restart of a removed broker exits with 0) | held |
| CLI-4 | broken (operator-full-shard-reported-healthy); held for one broker down, a lost quorum and full disks | held |
| CLI-5 | held (topic and group commands, 4,000 ranges, partial listings exit with 75; seal-unclean not checked) | held |
| CLI-6 | held (BOM, CR, binary and null values, failure line and count, write quota; --raw not checked) | held |
| CLI-7 | broken, borderline (`consume --group` after a trim); held for --from options, --max-records, SIGTERM and closed pipe; added ranges not checked | held |
| CLI-8 | held (seed 465 replays equally apart from a map's print order; bench and fault-suite exit with 0 without violations; exit 1 on a violation not checked) | not checked |
| OPS-1 | held (archive from `mvn package`, sample config, user nobody, IPv6 and TLS; systemd not checked, nor bin/package, which runs `mvn install`) | not checked |
| OPS-2 | held (unknown, repeated and invalid keys; listed defaults not checked) | not checked |
| OPS-3 | held (10 inits with kill, kill of all, pause or wiped disk became healthy and ready, with no record check; repeat; other shard count; separate groups) | held |
| OPS-4 | held (rolling restarts gated on status; no copied bytes after two restarts) | held |
| OPS-5 | held (three full tmpfs volumes: DISK_FULL, reads, delete, appends resume) | not checked |
| OPS-6 | held (repeats; decommission with kills, a restore and a disk replacement; the two-disk rule itself not checked) | held |
| OPS-7 | held (locked directory, foreign files; stop of a copy while the original runs was not followed by a check) | not checked |
| UPG-1 | broken for acks=0 only (the stop of an earlier release); no acknowledged record lost from 0.1 and 0.2, with their CLI clients and librdkafka; control clean; 0.2 backup restored under 0.3 | held |
| UPG-2 | held (0.1 exits on an upgraded directory; on a backup or empty one it keeps running, never ready) | not checked |
| UPG-3 | held (all three refused through old and new brokers) | not checked |
| SEC-1 | held (TLS and authentication on three listeners; wildcard listener refused; unsigned gossip not checked) | held |
| SEC-2 | held (both SCRAM mechanisms and certificates; wrong host or common name not checked) | held |
| SEC-3 | held (12 principals by 24 commands and 9 HTTP paths; Kafka denials not checked) | held |
| SEC-4 | held (8 kinds of altered files; removals end running consumers; an invalid file at the start not checked) | held |
| SEC-5 | held (certificate, gossip key and authority under load, in one shared directory, then kill and pause) | held |
| MON-1 | broken, cosmetic (229 to 233 series, seen once); /healthz, /readyz and help texts held | held |
| MON-2 | held (both pages rendered in Chromium; refresh, 8 s error and "at least" not checked) | not checked |
| MON-3 | broken (operator-full-shard-reported-healthy); all nine unchanged rules fired in Prometheus | held |
| MON-4 | held (20 series per figure with 31 topics; principal and quota series not checked) | not checked |
