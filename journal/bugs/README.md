# Bugs

Each file has one bug's status, cause, fix, cost and test. The open ones are the [known issues](../../docs/known-issues.md).

- [A forwarded `acks=0` batch is dropped if its leader does not respond](acks0-forwarded-batch-dropped.md)
- [A stall of a few seconds loses `acks=0` records](acks0-records-lost-in-stalls.md)
- [A leader that loses its followers drops the `acks=0` batches in flight](acks0-uncommitted-batches-dropped.md)
- [sarama loses its first `acks=0` request after a broker's exit](acks0-write-after-exit-lost.md)
- [One Java delete removed a topic twice, without a fault](admin3-delete-removes-recreated-topic.md)
- [A late copy passed the fence once its fingerprint was forgotten](admin3-forgotten-trim-applied-twice.md)
- [Late pipelined deletes after the 64th passed the fence](admin3-pipelined-late-deletes.md)
- [The refusal of one late copy admitted the second](admin3-second-late-copy-passes-fence.md)
- [The late-copy fence refused a single KafkaJS admin client](admin3-single-kafkajs-admin-refused.md)
- [Kafka topic changes that the late-copy fence misjudges](admin3-topic-change-fence-gaps.md)
- [Recovery treated a backup like the result of a crash](backup-copy-is-trusted.md)
- [A kill during the first start after a restore made torn replicas count as complete](backup-killed-first-start-trusts-rebuilt-index.md)
- [A backup whose catalog page is newer than its root counts absent data as complete](backup-newer-catalog-page-counts-as-complete.md)
- [A file that was recycled during a backup has frames of a future log file](backup-recycled-file-has-future-frames.md)
- [A briefly unreadable sector drops a record's last copy](bad-sector-drops-last-copy.md)
- [A version 1 batch without AddPartitionsToTxn joins the previous transaction](batch-without-addition-joins-previous-transaction.md)
- [A completed decommission can exit with 75](broker-decommission-via-target-fails.md)
- [A sarama producer with acks=0 blocked a decommission](broker3-acks0-blocks-decommission.md)
- [Medium Kafka frames starve the larger frames of their principal](burst-large-frames-starve.md)
- [An `acks=0` burst over TLS ends the leader with `OutOfMemoryError`](burst-tls-acks0-exhausts-direct-memory.md)
- [`quota set` and `declare-lost` time out at a broker whose disk hangs](change-waits-for-hung-disk.md)
- [The Helm chart rendered invalid manifests for some names](chart-renders-invalid-names.md)
- [`consume --group` exited with `UNKNOWN_MEMBER` after its coordinator was killed](cli-consume-fails-after-lost-membership.md)
- [`consume --group` repeated one poll's records indefinitely if its output was slow](cli-consume-repeats-with-slow-output.md)
- [`consume --group --max-records` undid an acknowledged `group delete`](cli-consume-undoes-group-deletion.md)
- [The command line kept only the last value of a repeated header or config key](cli-repeated-key-keeps-last-value.md)
- [A retried change of a quota or a default undid a later one](client-admin-request-applied-twice.md)
- [A second `close` dropped pending records](client-close-does-not-wait.md)
- [Refused connections stayed in the quota of their principal](client-connection-quota-leak.md)
- [`bufferBytes` did not bound a consumer](client-consumer-buffer-unbounded.md)
- [Requests for a dead shard delayed a native client's other requests](client-dead-shard-fills-request-window.md)
- [A restart of all brokers rebalanced classic Java groups](client-full-restart-rebalances-classic-java.md)
- [One tenant stopped all topic creation on a shard](client-future-issue-time-blocks-creates.md)
- [A group committed a start offset beyond the end](client-group-commits-invalid-start.md)
- [A group with `LATEST` skipped its first uncommitted records](client-latest-skips-unprocessed.md)
- [A lowered `max.message.bytes` failed small records](client-lowered-batch-limit-fails-records.md)
- [One native request exhausted the heap](client-native-request-exhausts-heap.md)
- [One OffsetFetch request exhausted the heap](client-offset-fetch-exhausts-heap.md)
- [An initial offset ignored an offset reset marker and a trim](client-only-uncommitted-skips-recreated-topic.md)
- [Pattern subscriptions lost their topics in a shard outage](client-pattern-group-skips-long-shard-outage.md)
- [A member's commit that waited in a paused broker replaced its later one](client-paused-broker-replays-member-commit.md)
- [A broker whose authority was removed kept receiving records](client-removed-authority-keeps-receiving.md)
- [Repeated entries in one Kafka request hung a data loop](client-repeated-kafka-entries-hang-broker.md)
- [`consume --group --until-end` could exit without storing its start](client-until-end-commits-nothing.md)
- [The native client's request window had 512 buckets instead of 1,024](client-window-buckets-span-two-shards.md)
- [MirrorMaker copies nothing for 5 minutes after a cluster restart](client2-mirrormaker-stalls-five-minutes.md)
- [A native consumer of 0.1 got the producer's timestamps from a `LogAppendTime` topic](client2-old-consumer-wrong-append-time.md)
- [A shard outage stops a sarama group's healthy topics](client2-sarama-shard-outage.md)
- [Compaction stopped the commits of librdkafka consumers](client4-compaction-stops-librdkafka-commits.md)
- [A KafkaJS send succeeds without some records when a leader is paused or cut off](client4-kafkajs-failover-loses-records.md)
- [A KafkaJS send to a recreated topic succeeds without some records](client4-kafkajs-recreation-loses-records.md)
- [A classic group left the new ranges of a recreated topic unassigned](client4-recreation-leaves-ranges-unassigned.md)
- [A shard outage stops the healthy topics of a stateful Kafka Streams job](client5-changelog-outage-stalls-streams.md)
- [Group members skipped the first records of a recreated topic](client5-group-skips-recreated-topic.md)
- [A shard outage makes a running group member skip records](client5-outage-skips-uncommitted-partition.md)
- [A pattern consumer ignored a returned shard for 5 minutes](client5-pattern-misses-returned-shard.md)
- [Deleting one topic of a pattern stopped a Kafka Streams job](client5-pattern-streams-dies.md)
- [A restart of all brokers stopped Kafka Streams jobs](client5-restart-stops-streams.md)
- [A range that was added while a static Java leader restarted stayed unassigned](client5-static-leader-misses-added-ranges.md)
- [A group's conversion gave ranges of a librdkafka member a second owner](client6-conversion-two-owners.md)
- [Deleting a topic made a Java KIP-848 pattern consumer throw](client6-deleted-topic-id-empty-name.md)
- [A classic librdkafka group finds a created topic only after up to 5 minutes](client6-librdkafka-created-topic-late.md)
- [A refused commit stops the group of an older client for its session timeout](client7-discarded-member-id.md)
- [A static KIP-848 member cannot restart just after its group has moved](client7-leave-lost-in-handover.md)
- [MirrorMaker starts no new topic while a shard is unavailable](client7-mirrormaker-discovery-stops.md)
- [A native reset of an active group fails with the wrong error](client7-reset-wrong-error.md)
- [sarama and aiokafka report a topic of an unavailable shard as absent](client7-single-topic-reported-absent.md)
- [A Kafka group skips a recreated topic whose start has moved](client7-trimmed-successor-skipped.md)
- [A Java member's SyncGroup fails across a conversion](clients-conversion-changes-protocol-name.md)
- [The first KIP-848 member fails if a classic assignment has unknown ranges](clients-conversion-fails-on-unknown-ranges.md)
- [An idempotent KafkaJS retry can be stored twice after another send has taken its sequence](clients-kafkajs-displaced-retry-stored-twice.md)
- [A busy KafkaJS group finds added ranges only after 5 minutes](clients-kafkajs-misses-added-ranges.md)
- [After a failover, an idempotent KafkaJS send to one partition is acknowledged and not stored](clients-kafkajs-sequence-reuse.md)
- [Old Java overtakes its stored batch at a new gateway](clients-old-java-retry-leaves-window.md)
- [A topic recreated with fewer ranges blocks a classic Java group for 5 minutes](clients-smaller-recreated-topic-blocks-rebalance.md)
- [A Java group ignores added ranges after a static member restarted as classic](clients-static-downgrade-misses-added-ranges.md)
- [A static member that restarts with KIP-848 during a rebalance stops its group](clients-static-migration-blocks-rebalance.md)
- [A static cooperative member that restarts during a revocation leaves ranges unread](clients-static-restart-during-revocation.md)
- [A group ignores added ranges after a static member restarted with KIP-848](clients-static-upgrade-misses-added-ranges.md)
- [A stop of all brokers discards an `acks=0` backlog](cluster-stop-drops-acks0-backlog.md)
- [A new broker is degraded for its uncompiled code](cold-broker-is-degraded.md)
- [Cold brokers let appends time out](cold-brokers-fail-appends.md)
- [A `read_committed` search by time returns an aborted record's offset](committed-search-finds-aborted-record.md)
- [A pass of compaction resumed without an input](compaction-resumes-without-input.md)
- [Two concurrent `declare-lost` requests exclude a shard's majority](concurrent-declare-lost-excludes-majority.md)
- [A config change reached a range's leader up to two minutes late](config-notice-lost-at-election.md)
- [With 1,024 descriptors, clients could leave a broker only 160](connections-take-descriptors-of-broker.md)
- [A Java admin client fails for as long as its broker is cut off from the others](connector-admin-stays-on-isolated-broker.md)
- [A Java consumer before 2.2 without a `group.id` cannot read](connector-empty-group-id-refused.md)
- [A coordinator that is cut off revokes its groups' assignments before it detects that](connector-isolated-coordinator-rebalances.md)
- [The console shows partial figures as complete, and counts its own reads](console-shows-partial-figures.md)
- [`consume --until-end` succeeded without the records of an ended transaction](consume-until-end-behind-transaction.md)
- [A config change timed out after a link was cut](control-alter-times-out-after-cut-link.md)
- [A broker with a cut link to a shard's leader could not reach the shard](control-dead-verdict-disables-detour.md)
- [Idle HTTP connections blocked health checks](control-idle-http-connections-block-health-check.md)
- [A cooperative member's range has no owner after a shard outage](cooperative-range-unassigned-after-outage.md)
- [A copied leader epoch rewinds a consumer](copied-leader-epoch-rewinds.md)
- [An added broker got no new segments in a quiet cluster](core-added-broker-gets-no-segments.md)
- [An append after an acknowledged alter is checked against the old config](core-append-after-alter-uses-old-config.md)
- [A native consumer cannot catch up if one batch takes over 10 s to arrive](core-catch-up-batch-exceeds-read-timeout.md)
- [A native consumer that caught up over a slow link received almost no records](core-catch-up-collapses-on-slow-link.md)
- [A catch-up over large batches of small records exceeds `bufferBytes`](core-catch-up-exceeds-buffer-with-large-batches.md)
- [With two live brokers, one damaged byte on a restarted leader blocks a range](core-damaged-leader-blocks-two-broker-range.md)
- [A broker that was cut off kept the data of a deleted topic](core-delete-during-partition-keeps-space.md)
- [An ended assignment's batches stop a native consumer's handlers](core-discarded-batches-stall-handlers.md)
- [Consumers cannot cross the lost tail of a sealed segment](core-double-loss-blocks-sealed-segment.md)
- [One fast clock deleted records before their retention](core-fast-clock-deletes-early.md)
- [A gap at the end of a range ended kafka-python 2.0 consumers](core-gap-batch-crashes-kafka-python.md)
- [A stop or pause fails native appends to topics that were recreated earlier](core-graceful-stop-fails-appends-after-recreation.md)
- [A native consumer waits for a hung disk again at each segment](core-hung-disk-stalls-native-catch-up.md)
- [An idle native producer maps keys by the old range count](core-idle-producer-ignores-added-ranges.md)
- [One invalid record failed the valid records of its native batch](core-invalid-record-fails-valid-records.md)
- [A Kafka delete, create or alter ran again when a paused broker resumed](core-kafka-topic-change-applied-twice.md)
- [A lagging follower served trimmed records](core-lagging-follower-serves-trimmed-records.md)
- [One failed link blocked a sixth of the idle ranges](core-one-cut-link-blocks-ranges.md)
- [An active segment that no broker held blocked a decommission](core-orphan-segment-blocks-decommission.md)
- [Replacing a leader's disk blocks a range with two replicas](core-replaced-disk-blocks-two-replica-range.md)
- [One slow bad sector stops a range's lagging consumers for minutes](core-slow-bad-sector-blocks-reads.md)
- [One slow read of an index exhausted direct memory](core-slow-index-read-exhausts-memory.md)
- [A native client could not reach a broker that was replaced by one with another loop count](core-stale-data-loop-count.md)
- [A recovery copied a follower's missed batches into memory without a limit](core-tail-copy-exhausts-memory.md)
- [Topics with configs exhausted the heap before any limit](core-topic-configs-exhaust-heap.md)
- [A native trim to the end ran again and deleted newer records](core-trim-to-end-applied-twice.md)
- [Moving two of three data directories stopped every shard](core-two-moved-directories-stop-shards.md)
- [`consume --until-end` failed on a range whose last records were lost](core-until-end-stalls-after-salvage.md)
- [Trimming every range of a wide topic timed out and caused elections](core-wide-topic-trim-stalls-brokers.md)
- [One wrong clock stopped all topic creation on a shard](core-wrong-clock-blocks-creates.md)
- [One wrong clock and one restart stopped a range's retention](core-wrong-clock-stops-retention.md)
- [A trim that was refused was applied later](core2-refused-trim-applied-later.md)
- [One failed link blocked repairs and decommissions](core4-cut-link-blocks-repair.md)
- [A shard without a quorum delayed the rolls, and so the retention, of other shards' topics](core5-dead-shard-delays-retention.md)
- [A shard without a quorum stopped the periodic audit of all others](core5-dead-shard-stops-reconciliation.md)
- [A range was never compacted again after the unclean seal of an empty segment](core5-empty-unclean-segment-stops-compaction.md)
- [A librdkafka producer stops appending to working segments in a shard outage](core5-librdkafka-refresh-stops-appends.md)
- [A trim cancelled the removal of later tombstones](core5-trim-forgets-tombstones.md)
- [One wrong clock stopped the removal of a range's tombstones](core5-wrong-clock-keeps-tombstones.md)
- [One cut link stopped ListTransactions](cut-link-stops-transaction-listing.md)
- [The replay of a damaged Raft journal kept the entries that a snapshot covers](damaged-journal-replay-keeps-covered-entries.md)
- [`declare-lost` excludes the last copy of a segment](declare-lost-excludes-last-copy.md)
- [A decommission deleted records that a recovery had kept](decommission-deletes-unlisted-replicas.md)
- [A deferred rebalance stalled healthy topics](deferral-stalls-healthy-topics.md)
- [A delayed reset replaced the offset of a later transaction](delayed-reset-replaces-transaction-offset.md)
- [DeleteRecords empties a compact-only topic](delete-records-empties-compacted-topic.md)
- [`topic describe` prints unlimited retention where a limit is stored](describe-hides-stored-retention.md)
- [DescribeTransactions failed with any shard, and scanned the cluster per id](describe-transactions-depends-on-whole-cluster.md)
- [Two bad sectors counted as a failed disk](disk-probe-bad-sectors.md)
- [Bad sectors in an empty store counted as a failed volume](disk-probe-fails-empty-store.md)
- [The disk probe missed write failures, and summed its reads](disk-probe-writes-and-timeouts.md)
- [The audit prolonged the outage after a power loss with one failed disk](disk3-audit-prolongs-power-loss-outage.md)
- [With a failed disk on an idle broker, a second broker was safe to stop](disk3-idle-failed-disk-safe-to-stop.md)
- [During an upgrade, a broker with a new disk asked only dead brokers](disk3-replacement-asks-dead-assessor.md)
- [A mount point inside the data directory is neither pinned nor probed](disk3-store-mount-point-unchecked.md)
- [A shard without a quorum trusts copies that no audit has confirmed](disk3-unaudited-copies-without-quorum.md)
- [Status was healthy while shards had too few voters](disk4-healthy-with-too-few-voters.md)
- [A drain that could not end did not say why](drain-waits-without-reason.md)
- [A start error advises deleting recoverable records](empty-raft-directory-advises-wipe.md)
- [A position skipped in a recreated topic whose name the shard had evicted](evicted-name-skips-recreated-topic.md)
- [An older log could decide a disk replacement](failed-log-replay-lets-older-log-decide.md)
- [After a short overload, the limits held a team at its offered rate](fair-shares-drain-backlog-slowly.md)
- [A flood whose batches commit together was never limited](fair-shares-miss-long-queue.md)
- [Fences stay in the heap, and a shard recovery's copy is not counted](fences-and-recovery-copy-stay-in-heap.md)
- [After a refused batch, idempotent KafkaJS's next send to another topic is acknowledged and not stored](fixes-kafkajs-refusal-loses-next-send.md)
- [One host's wrong clock stopped topic creation through every other host](fixes-one-host-clock-blocks-creates.md)
- [A leader's frame lowered a follower's start offset](follower-start-offset-decreases.md)
- [A broker that a flood of producers had filled stayed full](full-broker-keeps-idle-producer-state.md)
- [The gateway's guess at a library loses acknowledged records](gateway-guesses-client-library.md)
- [The balancer moves ranges to a broker that clients cannot reach](gray-balancer-fills-unreachable-broker.md)
- [A leader that gossip declares dead keeps its partitions](gray-dead-leader-keeps-kafka-partitions.md)
- [An isolated follower does not send librdkafka back to the leader](gray-isolated-follower-holds-librdkafka-reader.md)
- [A leader whose large packets are dropped keeps its ranges](gray-mtu-mismatch-stops-ranges.md)
- [A native consumer keeps returning to its isolated local replica](gray-native-reader-returns-to-isolated-follower.md)
- [Kafka clients that bootstrap from a broker without gossip get no leader](gray-one-way-cut-stops-new-kafka-clients.md)
- [A broker without TCP to its peers keeps its ranges and groups](gray-tcp-cut-keeps-ranges-and-groups.md)
- [Two wrong results of deletions in a group](group-deletion-results.md)
- [A group deletion on an old connection is refused once after a drain](group3-delete-refused-after-drain.md)
- [Deleted groups filled the offset memory of their shard](group3-deleted-groups-fill-shard.md)
- [A briefly full coordinator ended a running member](group3-full-coordinator-ends-pattern-member.md)
- [Recreating a topic blocked commitSync for a minute](group3-recreation-blocks-commit-sync.md)
- [Recreating a topic stopped a Kafka Streams job](group3-recreation-stops-streams.md)
- [A group with offsets in thousands of topics could not be deleted](group3-wide-group-cannot-be-deleted.md)
- [An older client's join removed a member with another client id](groups-client-id-prefix-removes-member.md)
- [A cooperative Java leader throws from every poll after a recreation with fewer ranges](groups-cooperative-leader-fails-after-smaller-recreation.md)
- [A coordinator crash makes static and KIP-848 members skip records](groups-coordinator-crash-skips-uncommitted-range.md)
- [Members skipped the first records of a recreated topic after their coordinator crashed or moved](groups-coordinator-loss-drops-restart-marks.md)
- [A full broker admitted ever more groups](groups-exceed-state-limit.md)
- [A fenced Java member's commit stalled its group, and was then stored](groups-fenced-java-commit-waits-for-itself.md)
- [An offset fetch that crossed a handover skipped a recreated topic's records](groups-fetch-in-handover-loses-mark.md)
- [A stopping broker halted when it received its first group](groups-first-group-halts-stopping-broker.md)
- [Connect workers lost their member ids after a restart of all brokers](groups-full-restart-drops-connect-members.md)
- [A restarted coordinator preferred its file to the successor's copy](groups-hint-file-hides-positions.md)
- [A Kafka member skips records of an empty range if a native member opened the topic](groups-late-kafka-member-skips-empty-range.md)
- [A classic Java member fails or blocks on a range that a recreated topic lacks](groups-member-receives-absent-range.md)
- [A minority of brokers that holds a shard's quorum keeps its Kafka clients](groups-minority-with-shard-quorum-is-not-isolated.md)
- [A classic Java group stops reading added ranges when its leader leaves](groups-next-leader-omits-added-ranges.md)
- [The next leader of a sticky Java group throws from `poll` after a topic has grown](groups-next-sticky-leader-throws-after-growth.md)
- [A static KIP-848 member that repeated its join was refused for good](groups-repeated-static-join-is-fatal.md)
- [A coordinator that resumed after a pause fenced a restarted KIP-848 instance](groups-resumed-coordinator-fences-kip848-instance.md)
- [A coordinator that resumes after a pause fences a static member whose topics are absent](groups-resumed-coordinator-fences-static-member.md)
- [A coordinator that resumes after a pause refuses a static KIP-848 member for good](groups-resumed-coordinator-refuses-static-join.md)
- [A stale `groups.hints` starts Kafka members at the first record of a recreated topic](groups-stale-hints-mark-recreated-topic.md)
- [A Kafka member's delayed commit overwrote its later one](history-delayed-member-commit.md)
- [Kafka's group listing omitted groups that were moving](history-kafka-group-listing-omits-groups.md)
- [A late batch of an aborted version 1 transaction committed with the next one](history-librdkafka-late-batch-joins-next-transaction.md)
- [A fetch returned the offset before a finished transaction](history-offset-fetch-stale-at-shard-handover.md)
- [A quota refusal fails new records of another topic](history-quota-fails-other-topics.md)
- [A read after an acknowledged trim returned trimmed records](history-read-after-trim.md)
- [A stored batch is reported as refused](history-stored-but-policy-violation.md)
- [The replay of the Raft journal exhausted a small heap at every start](journal-replay-exhausts-heap.md)
- [A rewrite of the Raft journal exhausted a small heap](journal-rewrite-exhausts-heap.md)
- [A renumbered batch can be stored twice during an upgrade from 0.1](k02-duplicate-during-upgrade.md)
- [A renumbered batch is stored twice after its original was removed, or through librdkafka's race](k03-renumbered-batch-stored-twice.md)
- [A decommissioned broker exits without draining its producers](k04-decommission-drops-acks0-backlog.md)
- [An unclean seal dropped a readable batch between damaged ones](k05-salvage-skips-batch.md)
- [Two clusters without an initialization id can merge](k06-second-initialization-without-ids.md)
- [A broker can reappear after `declare-lost`](k07-declare-lost-misses-mount-point.md)
- [Kafka clients get outdated or misleading topic data in a shard outage](k08-topics-in-shard-outage.md)
- [A delayed reset or group deletion undid later commits](k09-delayed-reset-or-delete.md)
- [K10: a group's lag includes the gap of an unclean seal](k10-lag-includes-gap.md)
- [K10: `usage` misses or doubles a segment that is sealed during the query](k10-usage-during-seal.md)
- [Status called brokers safe to stop just after a silent failure](k11-safe-to-stop-after-silent-failure.md)
- [K12: two consumer libraries misbehave in a failover](k12-consumer-libraries-in-failover.md)
- [K14: one tenant's topics or connections can fill a broker](k14-one-tenant-fills-broker.md)
- [K14: a secured broker could open unauthenticated loopback ports](k14-warm-up-ports.md)
- [K16: Kafka's Java clients stalled in a network partition](k16-kafka-producer-stalls-in-partition.md)
- [K17: a Kafka producer with a short timeout recovers slowly](k17-short-timeout-producer-recovers-slowly.md)
- [K18: a restart of all replicas loses the producers' idle time](k18-restart-loses-producer-idle-time.md)
- [A shard could outgrow the heap of a smaller follower](k19-smaller-follower-exhausted.md)
- [K20: unexplained failures when CPU time is short](k20-unexplained-failures-under-cpu-shortage.md)
- [K21: a stampede can last as long as its fault](k21-stampede-lasts-whole-fault.md)
- [One damaged journal block made all of a broker's shard replicas incomplete](k22-journal-damage.md)
- [K23: a store stays failed after another program took its space](k23-store-fails-without-space.md)
- [A lagging clock made topic changes fail under churn](k24-lagging-clock-refuses-changes.md)
- [K25: adding or removing brokers pauses appends](k25-membership-changes-pause-appends.md)
- [K26: a new broker of a large cluster has no appends after 30 s](k26-new-broker-idle-at-scale.md)
- [K27: a shard outage delays other topics](k27-shard-outage-delays-other-topics.md)
- [K28: storage quotas fail open](k28-quota-fails-open.md)
- [K29: groups of sarama 1.22 need workarounds](k29-old-sarama-groups.md)
- [K31: the fault suite once found a slow reader](k31-fault-suite-slow-reader.md)
- [A planned move reorders an `acks=0` producer's records](k32-move-reorders-acks0-records.md)
- [An idempotent aiokafka producer fails every send after a long outage](kafka-aiokafka-producer-never-recovers.md)
- [Concurrent Kafka changes gave results that no order explains](kafka-alter-configs-not-atomic.md)
- [A classic group found an added range after five minutes](kafka-classic-group-misses-added-ranges.md)
- [A classic member's offset in a deleted topic was committed to its successor](kafka-commit-lands-in-recreated-topic.md)
- [Three differences from Kafka in outside test suites](kafka-conformance-differences.md)
- [A refused CreateTopics with equal names blocks a loop](kafka-create-error-blocks-loop.md)
- [CreateTopics omitted the cluster's defaults from its response](kafka-create-response-wrong-config.md)
- [A record is stored twice after five refusals](kafka-duplicate-after-five-refusals.md)
- [Groups stop while their coordinator is cut off from the other brokers](kafka-isolated-coordinator-stalls-groups.md)
- [A graceful restart of its coordinator rebalances a KafkaJS group](kafka-kafkajs-handover-rebalances.md)
- [A leader change makes a KafkaJS group join again and skip records](kafka-kafkajs-leader-change-skips-records.md)
- [A KafkaJS send succeeds without storing its records when a leader moves](kafka-kafkajs-send-loses-records.md)
- [A shard outage stops a KafkaJS group's healthy topics](kafka-kafkajs-shard-outage.md)
- [A native member cannot join a cooperative-sticky librdkafka group](kafka-native-member-cannot-join.md)
- [Offsets expired while a member subscribed to their topic](kafka-offsets-expire-while-subscribed.md)
- [A classic group loses its assignments if its coordinator restarts at once](kafka-quick-restart-loses-group.md)
- [Rules that are copied from Kafka grant more](kafka-rules-grant-more.md)
- [A shard outage stops a Kafka Streams job permanently](kafka-shard-outage-stops-streams.md)
- [A validation succeeded without the permission for the change](kafka-validate-only-skips-permission.md)
- [KafkaJS's late offsets could join its next transaction](kafkajs-late-offsets-join-next-transaction.md)
- [A KafkaJS member skips partitions for minutes after a shard outage](kafkajs-member-keeps-missing-leader.md)
- [A KafkaJS send to an added partition succeeds without its records in a shard outage](kafkajs-omits-partition-of-outdated-routes.md)
- [Idempotent KafkaJS stores records twice at a stop or decommission](kafkajs-planned-disconnect-duplicates.md)
- [Idempotent KafkaJS loses part of a send at a stop or decommission](kafkajs-planned-disconnect-loses-records.md)
- [A new KafkaJS producer cannot start in a shard outage](kafkajs-producer-cannot-start-in-outage.md)
- [A group's lag included the gap of a second recovery](lag-counts-gap-of-second-recovery.md)
- [The larger side of a partition keeps an old access policy](larger-side-keeps-old-policy.md)
- [A late version 1 batch joined a later transaction in a recreated topic](late-batch-joins-transaction-in-recreated-topic.md)
- [A late change that is its connection's first request deletes a recreated topic](late-first-request-deletes-topic.md)
- [`latest` and positions without an epoch skip records, as on Kafka](latest-skips-that-kafka-shares.md)
- [The launcher kills a broker that still waits for an `acks=0` backlog](launcher-kills-stopping-broker.md)
- [A leader admitted producers that a full follower had to copy](leader-admits-producers-for-full-follower.md)
- [A `read_committed` librdkafka reader stayed behind on a compacted range](librdkafka-reader-behind-on-compacted-range.md)
- [25 records/s per broker fill the hosts of 1,000 small brokers](light-load-fills-hosts.md)
- [Aborted transactions grew the heap beyond `state.bytes`](limits-aborts-exhaust-heap.md)
- [Fair shares throttled an ordinary tenant on hosts that lose CPU time](limits-fair-shares-collapse.md)
- [On a full disk, shard or broker, an ended transaction held its readers](limits-full-disk-hides-committed-records.md)
- [Above the register limit, no transaction could be aborted, and no user removed](limits-full-registers-hang-transactions.md)
- [Wide open transactions exhausted the heap](limits-open-transactions-exhaust-heap.md)
- [Beside a throttled team, `write.rate` does not limit short-lived producers](limits-quota-passes-short-lived-producers.md)
- [A log inspection used memory that no limit counted](log-inspection-memory-uncounted.md)
- [Extreme token times are accepted, and stored passwords refused](login-checks-are-inexact.md)
- [A full request budget discarded Produce requests with acks=0](memory3-graceful-restart-drops-acks0.md)
- [The limit on hash steps refused ordinary requests](memory3-step-limit-refuses-sequential-keys.md)
- [One tenant's waiting fetches stopped the Kafka clients of the others](memory3-waiting-fetches-lock-out-tenants.md)
- [Waiting joins filled the request budget, and their group never formed](memory3-wide-group-never-forms.md)
- [A Metadata request ended a broker while the cluster restarted](metadata-request-completed-twice.md)
- [The migration guide shortens retention, and stalls on one refused config](migration-shortens-retention.md)
- [A native member committed a deleted topic's offset to the recreated topic](native-commit-lands-in-recreated-topic.md)
- [After one failed lookup, a native producer keeps the old range count until the next sweep](native-failed-lookup-keeps-range-count.md)
- [A native member skips the records of a failed commit, and its assignment can deadlock the client](native-group-skips-after-failed-commit.md)
- [After a lost connection, an invalid native batch fails the valid batches behind it](native-invalid-batch-fails-later-batches.md)
- [In a shard outage, a native producer's keyed records wait 3 s per topic and minute](native-keyed-sends-wait-in-shard-outage.md)
- [A new native `LATEST` group read a whole topic if its coordinator ran release 0.1](native-latest-reads-all-records-on-release-0.1.md)
- [A native `LATEST` member without `autoCommit` skipped the records of a range added while it was stopped](native-latest-skips-added-range-after-restart.md)
- [A new native `LATEST` group read ranges from their start if its members started at intervals](native-latest-staggered-members-read-old-records.md)
- [A native `LATEST` member could read before the coordinator knew its start](native-latest-start-reported-late.md)
- [One unavailable range delayed the start of a new native `LATEST` group in all ranges](native-latest-start-waits-for-unavailable-range.md)
- [With a linger above 5 s, a native producer refused records of a healthy topic](native-long-linger-refuses-healthy-topic.md)
- [A group's poll threw after its topic was recreated with fewer ranges](native-poll-throws-after-smaller-recreation.md)
- [A refused broker of 0.2 led shards, whose topics then took no appends](native-refused-broker-leads-shards.md)
- [The last broker of 0.2 never learned of its removal](native-removed-old-broker-keeps-running.md)
- [A restart of another broker admitted a refused broker of 0.2](native-restart-admits-refused-broker.md)
- [In a shard outage, a native record of an unknown range blocked its topic](native-unknown-range-blocks-topic.md)
- [A listing of replicas from a negative range index stops a shard replica](negative-cursor-stops-replica.md)
- [OffsetDelete removed the offsets of a topic that a member's pattern matches](offset-delete-ignores-pattern.md)
- [A Kafka offset reset gets no answer on a shard at its offset limit](offset-reset-unanswered-at-offset-limit.md)
- [`transaction abort --producer-id` succeeded and ended nothing](operator-abort-of-unknown-outcome-is-lost.md)
- [A broker without its segment volume denied its replicas](operator-absent-store-deletes-records.md)
- [`activate` did not cancel a running decommission](operator-activate-does-not-cancel-decommission.md)
- [An added broker stops the appends of a shard that was not full](operator-added-broker-fills-shard.md)
- [A command for a broker that had just joined got `UNKNOWN_BROKER`](operator-added-broker-unknown.md)
- [Config changes timed out while a range awaited its dead leader](operator-alter-awaits-unrecoverable-range.md)
- [A DNS lookup that times out blocks the lookups of healthy brokers](operator-blocked-dns-lookup-delays-failover.md)
- [A broker whose certificate lacks its advertised host becomes ready and gets ranges](operator-certificate-lacks-advertised-host.md)
- [Running producers failed when all certificates expired together](operator-common-expiry-moves-ranges.md)
- [One cut link between two brokers disabled a storage quota](operator-cut-link-disables-quota.md)
- [A decommission never returned after an I/O error on the Raft journal](operator-decommission-hangs-after-journal-error.md)
- [Brokers on each other's former addresses regained no quorum](operator-exchanged-addresses-stop-shards.md)
- [A broker accepted the store of another data loop](operator-exchanged-stores-delete-records.md)
- [In a full cluster, the ranges of a stopped broker can be neither read nor trimmed](operator-full-cluster-keeps-dead-range-leader.md)
- [Status is healthy while a full shard refuses appends](operator-full-shard-reported-healthy.md)
- [`consume --group` fails on every run after a trim](operator-group-consume-fails-after-trim.md)
- [Health reports named topics that the principal may not describe](operator-health-reveals-topic-names.md)
- [The join of a restored broker undid its activation](operator-join-undoes-activation.md)
- [A broker overwrote the identity of a volume that was mounted late](operator-late-mount-overwrites-identity.md)
- [`cluster stop --dir COPY` stopped the original cluster](operator-launcher-stops-copied-cluster.md)
- [A broker of 0.2 is admitted after the shards have left its command version](operator-lost-disk-ends-upgrade-early.md)
- [The last broker of 0.1 never learns that it was declared lost](operator-lost-first-release-broker-keeps-running.md)
- [Two partitioned brokers declared a running one lost](operator-minority-declares-broker-lost.md)
- [An empty mount point replaced the volume with the last copy](operator-mount-point-replaces-last-copy.md)
- [No alert fired when all three replicas of an active segment were down](operator-no-alert-for-three-down-replicas.md)
- [With a prefix rule, a Java producer cannot append on a new connection in a shard outage](operator-prefix-rule-needs-shard.md)
- [A quota makes librdkafka fail stored records of other topics](operator-quota-fails-stored-records.md)
- [A recovery applied a delete that never committed](operator-recovery-applies-uncommitted-delete.md)
- [After a recovery, a deposed leader sealed a segment with acknowledged records as empty](operator-recovery-empties-segment-of-uncommitted-roll.md)
- [A recovery from an old backup expired the offsets of active groups](operator-recovery-expires-active-offsets.md)
- [A recovery discarded a segment whose epoch an uncommitted seal had used](operator-recovery-trusts-uncommitted-seal.md)
- [Refused decommissions stayed in effect](operator-refused-decommissions-stop-appends.md)
- [The retry of an applied unclean seal failed](operator-repeated-unclean-seal-fails.md)
- [A replacement refused to declare its failed disk lost](operator-replacement-refuses-declare-lost.md)
- [`cluster restart` of a decommissioned broker exits with 0](operator-restart-of-removed-broker-succeeds.md)
- [A restored broker reported only 2,048 missing replicas at a time](operator-restore-hides-missing-replicas.md)
- [The retry of a decommission undid a later activation](operator-retried-decommission-undoes-activation.md)
- [A backup of a running broker counted absent data as complete](operator-running-backup-counts-as-complete.md)
- [A split made topics with a generated name unknown](operator-split-hides-recovered-topics.md)
- [`declare-lost` reported a timeout instead of the advice to add brokers](operator-timeout-hides-refusal.md)
- [Restores from slow backups of running brokers lost acknowledged records](operator-torn-backup-loses-records.md)
- [A trim to the end freed nothing below the quota](operator-trim-below-quota-frees-nothing.md)
- [A crash stops ranges while one of three brokers accepts no connections](operator-unconnectable-broker-leaves-two-replicas.md)
- [A broker that accepts no new connections keeps its shards, which become unavailable](operator-unconnectable-leader-keeps-shards.md)
- [A broker loaded a key that fails every handshake](operator-unusable-key-accepted.md)
- [During an upgrade, a shard could not replace a voter by an older broker](operator-upgrade-blocks-voter-replacement.md)
- [The error for a wrong cluster id advised an empty directory](operator-wrong-cluster-id-advises-wipe.md)
- [Replicas on a failed disk counted as copies for five minutes](operator2-failed-disk-counts-as-copy.md)
- [`cluster init` succeeded although no shard could elect a leader](operator2-init-succeeds-without-shards.md)
- [`declare-lost` excluded a running broker whose disk was only full](operator5-declare-lost-excludes-full-broker.md)
- [The only copy of an active segment was "safe to stop" after a restart](operator5-last-active-copy-safe-to-stop.md)
- [A broker with a mount point in its data directory could not join as a new disk](operator5-subvolume-blocks-disk-replacement.md)
- [A paused broker counted as current after its restored copy had run](operator5-superseded-process-resumes.md)
- [A recovery did not count lost disks that were decommissioned](ops-recovery-ignores-decommissioned-lost-disks.md)
- [Restoring a lost voter deleted acknowledged records](ops-restoring-lost-voter-deletes-records.md)
- [A roll that nothing forces holds appends at a slow shard](optional-roll-waits-for-slow-shard.md)
- [The order guard ended while forwarded `acks=0` batches were pending](order-guard-ends-before-pending-forwards.md)
- [A Produce above 16 MiB closes its connection](oversized-produce-closes-connection.md)
- [DescribeTopicPartitions for all topics omitted an unavailable shard](partition-page-omits-unavailable-shard.md)
- [A stop of other brokers ends a connection's write quota](peer-stop-lifts-write-quota.md)
- [Thousands of pipelined lookups of a wide topic stall the brokers](pipelined-wide-lookups-stall-brokers.md)
- [A plain batch with another tenant's producer id blocked that id in a range](plain-batch-blocks-transactional-producer.md)
- [`seglog produce` stored garbled records of UTF-16 input](produce-stores-garbled-utf16.md)
- [A graceful stop makes KafkaJS lose an acknowledged record](produce3-kafkajs-stop-false-success.md)
- [librdkafka with `retries=1` fails every send after a failover](produce3-librdkafka-retries-fails-forever.md)
- [Acknowledgements have offset -1 during an upgrade](produce3-upgrade-acknowledges-offset-minus-one.md)
- [Many new producers on thousands of ranges exhausted a small heap](producer-flood-exhausts-small-heap.md)
- [A quarantine could not cross a mount point](quarantine-across-mount-point.md)
- [A lagging follower's deleted topics count toward a quota](quota-counts-lagging-follower.md)
- [A quota counted a recovered segment twice in a shard outage](quota-counts-recovered-segment-twice.md)
- [A measuring broker that was cut off restored its outdated estimate](quota-cut-off-broker-restores-estimate.md)
- [A delayed quota check ended a refusal after a partition](quota-delayed-check-ends-refusal.md)
- [The first refusals at a new quota gave a fraction of the stored size](quota-first-refusal-size.md)
- [A minority of the brokers refuses topics far below their quota](quota-minority-refuses-appends.md)
- [A returning broker's outdated estimate refuses an empty prefix](quota-outdated-estimate.md)
- [A slow link at the lowest broker id stops every topic with a quota](quota-slow-broker-stops-appends.md)
- [A shard whose leader answers too slowly escapes a storage quota](quota-slow-shard-leader-not-counted.md)
- [Quotas miss a first request and a reload, and can lock out an administrator](quotas-miss-requests.md)
- [A librdkafka consumer with `client.rack` stays at the old leader](rack-librdkafka-pinned-to-old-leader.md)
- [A damaged voter replaced the only intact copy of a committed entry](raft-fetch-replaces-only-intact-entry.md)
- [A snapshot chunk silences a slow learner, and the transfer restarts](raft-large-chunk-silences-learner.md)
- [A full shard's Raft log and next snapshot exhaust a small heap](raft-log-and-snapshot-exhaust-heap.md)
- [A snapshot transfer restarts forever while memory is low](raft-snapshot-transfer-restarts.md)
- [KafkaJS with a rack stalled after two leader changes](read3-kafkajs-pinned-to-former-leader.md)
- [A valid seek in a recreated topic got OFFSET_OUT_OF_RANGE](read3-valid-seek-out-of-range.md)
- [A rebalance in a shard outage made `latest` members skip the outage](rebalance-in-shard-outage-skips-latest.md)
- [During a decommission, new Kafka clients cannot list groups](recheck-decommission-breaks-group-listing.md)
- [KafkaJS sends to a deleted topic stall large appends to other topics](recheck-deleted-topic-stalls-other-producers.md)
- [An isolated coordinator never answers a pending JoinGroup](recheck-isolated-coordinator-holds-join.md)
- [A KafkaJS producer with `acks=0` keeps a decommission from completing](recheck-kafkajs-acks0-blocks-decommission.md)
- [A burst of large `acks=0` records ends small brokers with `OutOfMemoryError`](recheck-large-acks0-exhausts-heap.md)
- [A graceful restart can still lose `acks=0` records of many wide producers](recheck-large-acks0-restart-loses-records.md)
- [After a majority outage, librdkafka and KafkaJS groups stay idle for another session timeout](recheck-majority-outage-delays-groups.md)
- [A burst of `acks=0` records just below 256 KiB loses records without a fault](recheck-medium-acks0-burst-loses-records.md)
- [Recreating an input topic stalls a Streams job's other topics for 45 s](recheck-recreation-stalls-streams.md)
- [The fence refused one sequential librdkafka admin client](recheck-single-librdkafka-admin-refused.md)
- [Producers on slow links delay every other large request by 8 s](recheck-slow-frames-delay-producers.md)
- [sarama and KafkaJS members skipped the records of a topic that was absent for a minute or two](recheck10-idle-group-skips-recreated-topic.md)
- [A member that dropped a deleted topic quickly skipped the records of its successor](recheck10-pattern-member-skips-recreated-topic.md)
- [A conversion during a cooperative revocation gave partitions two owners](recheck11-conversion-during-revocation.md)
- [In a shard outage, Java's describeTopics by id reports an existing topic as not found](recheck11-describe-by-id-reports-absent.md)
- [A classic member lost its partitions, and its group stalled, when two KIP-848 members left together](recheck11-downgrade-stalls-classic-members.md)
- [A Java KIP-848 member that joins during a shard outage throws from poll](recheck11-join-during-outage-poll-throws.md)
- [A KIP-848 join just after a conversion to the classic type gave partitions two owners](recheck12-reconversion-two-owners.md)
- [A burst of small `acks=0` requests starves wide requests of other topics](recheck12-small-produces-starve-wide-requests.md)
- [A static member's restart from KIP-848 to classic leaves partitions unread](recheck12-static-replacement-leaves-ranges-unread.md)
- [A KafkaJS producer no longer recreated its deleted topic](recheck7-kafkajs-deleted-topic-never-auto-created.md)
- [A KafkaJS member could not leave after a planned move of its coordinator](recheck7-kafkajs-leave-refused-after-move.md)
- [A librdkafka member skipped the first records of a topic that was absent for over a minute](recheck7-long-absence-skips-recreated-topic.md)
- [A deletion in a paused broker deletes a topic that was recreated early in the pause](recheck9-early-recreate-passes-fence.md)
- [A Java member's first commit of an idle topic throws at any time of a shard outage](recheck9-idle-topic-commit-throws.md)
- [Deletions in a paused broker delete recreated topics if the backlog takes over 2 s to read](recheck9-pause-backlog-outlasts-fence.md)
- [After a recovery kept a topic deleted, consumers skipped its successor's first records](recovered-deletion-skips-recreated-topic.md)
- [A reverted register aborted a transaction that other ranges had committed](recovered-register-aborts-committed-transaction.md)
- [A topic with a generated name escaped the deny rules of its real name](recovered-topic-escapes-deny-rules.md)
- [`shard recover` applies an offset reset that never committed](recovery-applies-uncommitted-reset.md)
- [One voter without its log stopped a recovered shard at a restart](recovery-empty-voter-stops-recovered-shard.md)
- [A second recovery from an older backup continued below the consumers](recovery-from-older-backup-loses-gap.md)
- [A recovery lacks what only the lost log or a missing broker had](recovery-lacks-what-only-lost-log-had.md)
- [Moving most voters of a five-voter shard stopped it](recovery-moved-majority-stops-five-voters.md)
- [A recovery report names topics that its caller may not describe](recovery-report-names-denied-topics.md)
- [A restart of a restored broker let a segment be sealed without acknowledged records](recovery-restart-forgets-restore.md)
- [After a restore of two brokers, the recovery left their ranges blocked](recovery-restored-replicas-block-ranges.md)
- [A renumbered batch is stored twice after an upgrade from 0.1](renumbered-batch-after-first-release.md)
- [A late `declare-lost` excluded the replacement disk](replica-late-declare-lost-excludes-new-disk.md)
- [A late `decommission` applied to a new broker with the same id](replica-late-decommission-drains-new-broker.md)
- [A broker deleted the quarantine that held the last copy](replica-quarantine-deletes-last-copy.md)
- [An isolated broker overrode the refusal of `declare-lost`](replica-refused-declare-lost-excludes-running-broker.md)
- [A follower that rejected a segment was listed as complete](replica-rejected-segment-listed-complete.md)
- [A follower's acknowledgements counted as another broker's](replica-reused-address-miscounts-replica.md)
- [The Helm chart did not mount the files of the OAuth settings](reports-chart-omits-oauth-files.md)
- [A classic group without topics loses its generation when its coordinator crashes](reports-connect-group-generation.md)
- [A new topic default deleted the records of mirrored topics](reports-default-alters-mirrored-topics.md)
- [One denied topic failed the permitted topics of a group request](reports-denied-topic-fails-permitted-topics.md)
- [A consumer stalled for five minutes once its follower refused a fetch](reports-follower-refusal-stall.md)
- [Java producers before 2.0 failed after an abort with offsets](reports-old-java-producer-fails-after-abort.md)
- [Removing an unsupported quota failed the whole change](reports-quota-removal-fails-change.md)
- [A classic Java group with `client.rack` rebalances in planned changes](reports-rack-rebalance.md)
- [A restore over a directory that had run from another backup served other topics' records](restore-over-other-run-mixes-records.md)
- [Restoring a drained broker's backup undid a later `activate`](restored-directory-undoes-activate.md)
- [A restricted principal's Kafka listing hides an unavailable shard](restricted-listing-omits-unavailable-shard.md)
- [Listing a range with many aborts paused its shard's leader](review-abort-list-stalls-shard.md)
- [A cap used the count of a past outage, and `validate_only` ignored caps](review-cap-uses-count-from-past-outage.md)
- [A late batch opened a transaction that had committed](review-committed-transaction-admits-late-batch.md)
- [Compaction removed the last record of a range that ends in a gap](review-compaction-removes-last-record.md)
- [One group member halted its coordinator](review-group-copy-halts-broker.md)
- [A coordinator crash undid an acknowledged LeaveGroup](review-group-copy-restores-departed-member.md)
- [A Kafka consumer could not cross a gap at the end of a range](review-kafka-fetch-trailing-gap.md)
- [An exception in one request's listener stopped a commit that others shared](review-listener-exception-stops-range.md)
- [A native consumer stopped within the offsets that an unclean seal lost](review-native-consumer-stuck-in-salvage.md)
- [One wrong clock expired transactional ids that were in use](review-one-clock-expires-transactional-ids.md)
- [A recovery trusted one clock, and retention then deleted new records](review-recovery-clock-deletes-records.md)
- [A refused seal never dropped its ended transactions](review-refused-seal-keeps-ended-transactions.md)
- [A seal or a repair could list a broker that was being removed](review-seal-lists-leaving-broker.md)
- [One SyncGroup stopped all lookups of a topic](review-sync-exception-blocks-lookups.md)
- [Compaction after a trim turned aborted records into plain ones](review-trim-and-compaction-commit-aborted.md)
- [A rotation leaves the old password or gossip key valid](rotation-keeps-old-secret.md)
- [With half of the hosts gone, Java admin clients fail on healthy shards](routes-dead-controller-fails-healthy-changes.md)
- [Deleted topics return in listings during a shard outage](routes-deleted-topic-returns-in-listing.md)
- [librdkafka with `client.rack` ignores an offset beyond the end](routes-rack-consumer-ignores-reset.md)
- ["Safe to stop" ignores what must work after the stop](safe-to-stop-ignores-what-follows.md)
- [sarama's delayed commit replaced a later one after a move of its group](sarama-delayed-commit-after-group-move.md)
- [The loss of a data center exhausted the heap of the survivors](scale-datacenter-loss-exhausts-heap.md)
- [A classic pattern subscription missed its topics in a large cluster](scale-k1-pattern-misses-topics.md)
- [Appends stalled when a data center returned from an outage (K15)](scale-k15-stall-outlasts-datacenter-outage.md)
- [Kafka's ListGroups omitted groups without an error](scale-kafka-group-listing-truncated.md)
- [Appends wait behind background work in a rack loss and at a data center's return](scale-lookups-wait-behind-background-work.md)
- [A metadata stampede exhausted the heap](scale-metadata-stampede-exhausts-heap.md)
- [After a rolling restart, ranges stayed on full brokers](scale-restart-strands-ranges.md)
- [One wide pattern got a subset of its topics and filled its coordinator](scale-wide-pattern-blocks-coordinator.md)
- [A delayed KafkaJS request that follows a failed send is stored twice](sequence-delayed-request-after-failed-send-stored-twice.md)
- [Idempotent kafka-python counts as KafkaJS, so its retry of a trimmed batch fails](sequence-kafka-python-retry-fails-after-trim.md)
- [One paused leader stores concurrent idempotent KafkaJS sends twice](sequence-timed-out-attempt-consumes-digest.md)
- [After a failed KafkaJS send, a new record that differs only in its timestamp is acknowledged and not stored](sequence2-equal-record-acknowledged-not-stored.md)
- [A KafkaJS send to two brokers is stored twice if one fails retriably before the other fails non-retriably](sequence2-ignored-error-stored-twice.md)
- [An idempotent KafkaJS producer that reconnects between sends is refused indefinitely after one failed send](sequence2-reconnecting-producer-stuck.md)
- [An idempotent KafkaJS retry is stored twice if its original was trimmed and another send took its sequence](sequence2-retry-after-trim-stored-twice.md)
- [Every shard replaces a voter just as its data center returns](shards-replace-voters-at-return.md)
- [A team can keep a third leader beside a shared topic](shared-topic-adds-third-leader.md)
- [A client on a slow host replaced all its connections, for up to 34 s](slow-client-host-stalls-appends.md)
- [Hosts that lose CPU time are degraded in turn](slow-hosts-are-degraded-in-turn.md)
- [Consecutive empty batches ended a kafka-go consumer](specs-kafka-go-panics-on-compaction-gap.md)
- [librdkafka reported a refused topic change as successful](specs-librdkafka-admin-refusal-is-success.md)
- [A librdkafka consumer with its own software name reads nothing in a shard outage](specs-renamed-librdkafka-shard-outage.md)
- [The broker stored compressed batches that some consumers could not read](specs-unreadable-compressed-batches.md)
- [A split by cluster size skipped the memory check](split-by-cluster-size-skips-memory-check.md)
- [A static member that returned late skipped a recreated topic](static-member-outlasts-reset-marker.md)
- [Concurrent status requests caused elections and false alarms](status-burst-causes-elections.md)
- [A status request during a decommission loses `acks=0` batches](status-request-resets-acks0-connection.md)
- [Idle Kafka consumers of large records exhausted direct memory](storage-catch-up-reads-exhaust-memory.md)
- [A moment without file descriptors disabled a codec until the restart](storage-codec-lost-at-descriptor-limit.md)
- [Small compacted batches lost their codec](storage-compacted-batch-loses-codec.md)
- [Compaction of a highly compressed topic exhausted the heap](storage-compaction-heap.md)
- [Compaction made a record of the maximum length unreadable](storage-compaction-max-record.md)
- [The output of a failed pass kept the disks full](storage-compaction-output-fills-disk.md)
- [Retention kept a busy range from ever being compacted](storage-compaction-starved-by-retention.md)
- [Damage to different batches made a whole segment unreadable](storage-damage-hides-intact-batches.md)
- [A delete freed nothing in the log files after the last checkpoint](storage-delete-keeps-space.md)
- [A range that reached the dirty ratio through a trim was not compacted](storage-dirty-ratio-ignored-after-trim.md)
- [On full disks, a range whose replicas differed could not be recovered](storage-full-disk-blocks-recovery.md)
- [Batches of 8 MB ended a broker of 96 MiB](storage-large-batch-ends-small-broker.md)
- [A producer's last batch was compacted after half of the producer delay](storage-producer-delay-halved.md)
- [A scrub verified the tail cache](storage-scrub-skips-cached.md)
- [A search by time skipped a damaged record](storage-search-skips-damaged-batch.md)
- [A tombstone that was the last record at its pass was never removed](storage-tombstone-never-removed.md)
- [DeleteRecords ran again and deleted newer records](storage-trim-to-end-applied-twice.md)
- [The unclean seal of an active segment dropped the records of an unlisted copy](store-active-salvage-ignores-unlisted-copy.md)
- [A backlog of other reads starved the brokers' reads of sealed segments](store-backlog-starves-sealed-reads.md)
- [Busy disks stopped all Kafka consumers of sealed segments](store-busy-disks-stop-sealed-reads.md)
- [A repeated `seal-unclean` failed after the salvage of a sealed segment](store-repeated-salvage-fails.md)
- [The salvage of a sealed segment dropped existing records, and left replicas that differed](store-salvage-ignores-unlisted-copy.md)
- [Consumers could never pass a batch that was damaged on three live replicas](store-triple-damage-blocks-sealed-segment.md)
- [Two topic configs were validated unlike on Kafka](topic-config-differs-from-kafka.md)
- [A graceful stop discards the unread `acks=0` backlog](topic-graceful-stop-drops-acks0-backlog.md)
- [An isolated broker served a deleted topic's records to a new consumer](topic-isolated-broker-serves-deleted-records.md)
- [A leader move discards the `acks=0` records that a quota delays](topic-leader-move-drops-acks0-backlog.md)
- [CreateTopics created a topic that it named twice](topic-named-twice-is-created.md)
- [Recreating a topic blocked its KIP-848 groups for five minutes](topic-recreation-blocks-kip848-group.md)
- [A tenant reused a deleted topic's id and read its records](topic-reused-id-reads-deleted-records.md)
- [Running Kafka consumers skipped the first records of a recreated topic](topic-running-consumer-skips-recreated.md)
- [Kafka's transaction queries omit what is open](transaction-listing-omits-open-transaction.md)
- [A delayed EndTxn of Java 2.3 committed the next transaction](txn-late-commit-of-old-java.md)
- [A delayed InitProducerId fenced its own producer](txn-late-init-fences-producer.md)
- [librdkafka's abort was fatal right after a reconnection](txn-librdkafka-abort-fatal-after-restart.md)
- [The offset limit stopped existing exactly-once jobs](txn-offset-limit-stops-existing-job.md)
- [Listings omitted a transaction's first commit](txn-offset-listing-omits-commit.md)
- [An initial offset dropped the pending offset of a transaction](txn-only-uncommitted-drops-pending.md)
- [A replaced leader refused valid version 1 batches for good](txn-stale-leader-aborts-version1.md)
- [`read_committed` returned aborted records during a trim](txn-trim-exposes-aborted.md)
- [Responses about groups had no memory limit](unbounded-group-responses.md)
- [An unclean seal drops records that a surviving disk held](unclean-seal-drops-surviving-copy.md)
- [An unclean seal that lost a commit marker hid the committed records](unclean-seal-hides-committed-records.md)
- [An unclean seal ends a librdkafka producer that has had a timeout](unclean-seal-stops-later-epoch.md)
- [An unclean seal ends an idempotent librdkafka producer](unclean-seal-stops-librdkafka-producer.md)
- [Unsent requests and throttled appends were not counted](uncounted-unsent-and-throttled-frames.md)
- [A broker that cannot know the policy admits revoked principals](unknown-policy-admits-clients.md)
- [One unsupported key keeps a removed key valid](unsupported-key-blocks-rotation.md)
- [A reset shortened the retention that a topic of 0.2 had copied](upgrade-reset-shortens-copied-retention.md)
- [The documented rolling restart never ended on a secured cluster](user-restart-procedure-hangs-with-security.md)
- [A version 1 transaction of over 1,024 ranges admitted batches in any range](wide-transaction-admits-any-range.md)
