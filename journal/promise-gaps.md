# Where the documents promised less than the requirements, or contradicted each other

A model-run reading of the documents of 0.2 found 17 limits that are weaker than the user's requirements (N) and 15 contradictions (X). A limit is either
inherent, with the argument here, or a bug with a file in [bugs](bugs), which gives its status. The arguments were not checked by a second reader.

## Limits

| | Limit | Verdict |
|---|---|---|
| N1 | Synced data must stay on disk. Old and lost disks must be a minority. A restore of all brokers is undetected. | Inherent. A record on two of three disks is gone if both forget it. If every disk goes back, no broker holds evidence of the later state. |
| N2 | After a double failure, or a restart of all five voters, one absent broker can block. | The price of tolerating an old disk. A restarted broker cannot tell its disk from a backup, and it and the absent one may have been the only holders of a write. Answering would risk that write, so the system refuses, retryably. |
| N3 | The third copy can lag, and repair waits. `acks=0` can lose or reorder. | The requirement is two copies, and repair starts at once when one is left. An `acks=0` record is never acknowledged, so a failure may lose it. Without a failure it is a bug: [loss](bugs/recheck-large-acks0-restart-loses-records.md), [order](bugs/k32-move-reorders-acks0-records.md). |
| N4 | Compaction and unclean seals leave gaps. A timed-out record can follow later ones. | Both gaps are requested. Dense offsets would renumber records that readers have seen. A timed-out request may be anywhere in the network; the requirement for it is "once or not at all". |
| N5 | A Kafka retry can duplicate without idempotence, under a new producer id, or after its state expired. | Inherent for the first two: the retry is indistinguishable from a new record with the same bytes. State for every producer ever seen has no bound. Within the expiry it is a [bug](bugs/k03-renumbered-batch-stored-twice.md). |
| N6 | While brokers of 0.1 remain, batches can duplicate and unclean seals reuse offsets. | [A bug](bugs/k02-duplicate-during-upgrade.md) of released code, which decides alone on its own ranges. |
| N7 | Listings are no snapshot, Kafka's cache is no lookup, and an admin retry can meet its own change. | Linearizability is required per topic; a snapshot would need every shard, against the isolation of shards. The cache is inside the client. Kafka's requests have no id by which a retry could get the first result. |
| N8 | Affected appends continue until the segment ends. A shard that loses half of its disks is lost. Shards share brokers. | Those appends are durable, so nothing is accepted silently. Raft needs a majority. Shared brokers: [K27](bugs/k27-shard-outage-delays-other-topics.md), [K21](bugs/k21-stampede-lasts-whole-fault.md). |
| N9 | Healthy topics can wait in a producer, and a new librdkafka member may not join. | Bugs: [K27](bugs/k27-shard-outage-delays-other-topics.md), [librdkafka](bugs/specs-renamed-librdkafka-shard-outage.md). Kafka's single buffer is inside the client. |
| N10 | Kafka listings omit affected topics, and librdkafka calls one unknown. | Without a quorum the names are unknown, so a listing [marks the shard](bugs/partition-page-omits-unavailable-shard.md). The rest is [K8](bugs/k08-topics-in-shard-outage.md). |
| N11 | A group with an affected topic rebalances. Group deletes and all-topic fetches are refused. Listings were partial. | Those requests read or change the affected shard, so a retryable refusal is the required result. The rebalance takes away the topic that cannot be committed. The listing was a [bug](bugs/scale-kafka-group-listing-truncated.md). |
| N12 | "Never pauses" meant "fails no append". | A roll needs a Raft commit, during which appends queue. The longer pauses are [K25](bugs/k25-membership-changes-pause-appends.md). |
| N13 | Appends need two brokers, a decommission leaves three, and a client without retries fails. | The counts follow from two of three copies. A stopping broker must close its connections, which fails a request of a client that never retries: [K25](bugs/k25-membership-changes-pause-appends.md). |
| N14 | The misses at 1,000 brokers. | Bugs: [K26](bugs/k26-new-broker-idle-at-scale.md), [K15](bugs/scale-k15-stall-outlasts-datacenter-outage.md), [K21](bugs/k21-stampede-lasts-whole-fault.md). |
| N15 | Kafka clients notice a silent broker after 30 s; sarama pauses per move. | Inherent: Kafka's protocol has no message that a broker sends unasked, and both delays are client settings. sarama pauses as long on Kafka 4.4. |
| N16 | The shard count is fixed, a full shard opens no segment, `segment.bytes` can be raised, and a decommission copies data. | Splitting shards is a missing feature. Memory and the rate of rolls are finite; one tenant using them up is [K14](bugs/k14-one-tenant-fills-broker.md). A removed broker's copies must be replaced to keep three. |
| N17 | Kafka's Java producer stalls in a partition, and its KIP-848 consumer throws. | Bugs: [K16](bugs/k16-kafka-producer-stalls-in-partition.md), [K12](bugs/k12-consumer-libraries-in-failover.md). |

## Contradictions

Where two statements differed in strength, the stronger one is the promise.

| | Subject | Resolution |
|---|---|---|
| X1 | Writes resume after a full disk, or the store fails | Writes resume, as a run on real brokers showed. A failed fsync still stops the store: [K23](bugs/k23-store-fails-without-space.md). |
| X2 | Renumbered batches during the upgrade from 0.1 | 0.1 searched only two windows of 64 MiB for the original. The changelog now says so, and that the fix needs every broker upgraded. |
| X3 | One exception to the upgrade order of clients | There are two: compaction and unclean seals. |
| X4 | Two replicas "back or declared lost" | With both lost, the range also needs `seal-unclean`. The README and the alert say so. |
| X5 | A new broker has appends "within seconds", in 30 s, or not at all | The promise is G5's 30 s. The miss is [K26](bugs/k26-new-broker-idle-at-scale.md). |
| X6 | No Kafka append fails, but kafka-python 2.0's does | G5 stands. The failure is part of [K25](bugs/k25-membership-changes-pause-appends.md). |
| X7 | An outage never shows as a missing group | Kafka's ListGroups now fails retryably, and a description calls a group unknown only if every shard says so. |
| X8 | No group rebalances at SIGTERM | The promise stands. Idle sarama 1.22 members are [K29](bugs/k29-old-sarama-groups.md); 16 MiB is a stated limit of a group's size. |
| X9 | A classic group survives a crash, but its copy can be refused | Not resolved in the product: a copy needs memory, and a full coordinator refuses it. The user's page now states that limit. |
| X10 | `send` fails at once with "other" or "available" topics | The code checks for available topics. The Javadoc was wrong. |
| X11 | The consumer never skips, but crosses a gap | It skips no record; a gap has none. The Javadoc says so. |
| X12 | Three defaults of the tail cache | A quarter of the heap, at most the greater of 4 GiB and 1 GiB per loop. The table's value is that of a 1 GiB heap. |
| X13 | An operation has 3 MiB or 11.5 MiB | A seal has 11.5 MiB, and any other 3 MiB. |
| X14 | Seals first, or by weight | By weight. |
| X15 | 1,000 brokers or 940 | 940, and 990 after the growth. |
