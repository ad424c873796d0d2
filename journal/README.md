# Design journal

Each file records one decision or check: the problem, the options with their numbers, and what failed. A file describes the code of its time; [docs](../docs) describes today's.
[The bugs](bugs/README.md) have an index of their own.

## Data path and replication

- [The append, replicate and push path](data-path.md)
- [Replication and the seal protocol](seal-protocol.md)
- [The replication link](replication-link.md)
- [Producer state](producer-state.md)
- [Checkpoints of producer state](restart-checkpoints.md)
- [Append options, and a pure sequence validator](append-options.md)
- [Pacing links by frame count and round trip](link-pacing.md)
- [Pacing that follows the load](load-pacing.md)
- [Overload and cold starts](overload.md)
- [Reads from the reader's data center](follower-reads.md)
- [The failover stall, and the cost of rolls](failover.md)
- [The cost of a lost leader, and a budget for background work](failover-cost.md)
- [The timeline of a data center outage and of its return](failover-timeline.md)
- [Queues in a rack loss and at a data center's return](failover-queues.md)
- [Surviving the second data center outage](datacenter-outages.md)
- [Recovery with damaged, full and lost replicas](recovery-faults.md)
- [Repair: stateless orders, and one reconciliation loop](repair.md)
- [An unclean seal leaves a gap](unclean-seal-gap.md)
- [Compaction](compaction.md)
- [The native protocol and the Java client](native-protocol.md)
- [Kafka listeners for several networks, and settings without a file](listeners-and-setting-sources.md)
- [The Helm chart](kubernetes.md)
- [Threads: loops that share nothing](event-loops.md)
- [The cost of a record on a broker, and the tail latency at 30,000 records/s](loop-cost.md)
- [Where a broker's CPU time goes, and what lowered it](cpu-per-record.md)
- [What the slow runs of `teams` wait for](tail-latency-causes.md)
- [What limits a large broker](large-brokers.md)

## Storage

- [Storage layout](storage-layout.md)
- [The store's index, the cleaner and cold reads](storage-index.md)
- [The store's share of the data path: appends, reads by reference and bulk files](storage-data-path.md)
- [Kafka's default batches: written once, and read back](bulk-appends.md)
- [Stalls of the group commit](storage-stalls.md)
- [Sorting that shares a slow device with the log](sort-pacing.md)
- [Crash and damage testing of the segment store](storage-crash-testing.md)
- [Bad sectors, and torn writes that reach synced bytes](bad-sectors.md)
- [Slow segments, the cleaner and the benchmark's disk use](bench-disk-use.md)
- [Full disks for half an hour](endurance.md)
- [Storage leads that led to no change](storage-leads.md)

## Metadata and membership

- [Raft for the metadata shards](raft.md)
- [Metadata shards](metadata-shards.md)
- [The clock of retention](shard-clock.md)
- [Connections to shard leaders, and the stampede](shard-relays.md)
- [A stampede of 10,000 clients on one small broker](stampede.md)
- [Shard recovery](shard-recovery.md)
- [Which entries of a survivor's log a recovery applies](unproven-commands.md)
- [Shard backups, and the number of a rebuilt transaction](shard-backup.md)
- [Topic names and deletions on the data disks](topic-logs.md)
- [Shard splits](shard-splits.md)
- [Replicated registers](registers.md)
- [Storing users, rules and quotas](stored-access-policy.md)
- [Transaction coordinator](transaction-coordinator.md)
- [Read leases of transactional ids](transaction-read-leases.md)
- [Transactions in ranges, and who hides aborted records](range-transactions.md)
- [Late changes](late-changes.md)
- [The cost of the control loop](control-loop.md)
- [Membership](membership.md)
- [Costs that grew with the cluster, and a simulation of 4,000 brokers](cluster-size-costs.md)
- [An identity for each initialization](initialization-identity.md)
- [No clusters with brokers of two releases](no-mixed-clusters.md)
- [Answers from incomplete membership knowledge](unknown-directories.md)
- [Empty directories under a known broker id](unmounted-volumes.md)

## Placement

- [Placement](placement.md)
- [Placement for locality](locality.md)
- [Gray failures: peers measure a broker against a reference](gray-failures.md)
- [Cold and slow brokers: what a verdict measures, and what it costs](cold-and-slow-brokers.md)
- [Load balancing: the broker that is off the mean asks](load-balancing.md)
- [A move must save more than it costs](move-cost.md)
- [Stability under load and when CPU is short](stability.md)

## Kafka clients

- [The Kafka adapter](kafka-adapter.md)
- [One gateway for Kafka clients without a software name](kafka-gateway.md)
- [Produce behind a gateway](gateway-produce.md)
- [Renumbered batches of Kafka producers](kafka-producer-epochs.md)
- [Kafka Metadata while a shard is down](kafka-shard-outages.md)
- [Speed with Kafka's clients](kafka-speed.md)
- [The Java producer's backoff after a move](kafka-resend-backoff.md)

## Consumer groups

- [Consumer groups](consumer-groups.md)
- [The members of a group live in a shard](group-state-in-shards.md)
- [Start positions in the topics' shards](start-positions.md)
- [What Kafka clients wait for when a range moves](group-pauses.md)
- [Groups across coordinator moves](group-handover.md)
- [Classic groups across a coordinator crash](group-copies.md)

## Tenants and operations

- [Security and tenant isolation](security.md)
- [PLAIN and token logins](token-logins.md)
- [Quotas that slow clients down](quotas.md)
- [Usage rankings, storage quotas and topic defaults](usage-and-storage-quotas.md)
- [Fair shares of appends and state memory, and caps](fair-shares.md)
- [One tree for the heap](memory-tree.md)
- [Memory limits](memory-limits.md)
- [Console](console.md)
- [Request metrics](request-metrics.md)
- [First use and the upgrade from 0.1](first-use.md)

## Measurements

- [The baseline](baseline.md)
- [The load generator](load-generator.md)
- [JVM options of brokers and the generator](jvm-tuning.md)
- [The cost of an idle small broker](small-broker.md)
- [Runs on one machine](single-machine-runs.md)
- [Workloads that nothing was tuned for](wide-workloads.md)
- [Measuring against Kafka and Pulsar](peer-comparison.md)
- [Where the time goes on many hosts](time-at-scale.md)
- [What a lightly loaded broker sends and computes](light-load-cost.md)
- [Release 0.4 on separate hosts](hosts-0.4.md)
- [Release 0.5 against 0.4 at 1,000 brokers](hosts-0.5.md)
- [The check of the speed changes of 0.5](speed-changes-checked.md)
- [Runs of the teams workload on many hosts](scale-out-runs.md)
- [1,000 brokers with release 0.1](scale-release-0.1.md)
- [What broke at 1,000 brokers](scale.md)
- [Cold starts, rack loss, stampedes and overload on busy hosts](failures-at-scale.md)
- [What the fixes of 0.3 cost in speed](cost-of-0.3.md)
- [The first comparisons of 0.4 with 0.3](cost-of-0.4.md)
- [The runs behind the figures of release 0.4](release-0.4-runs.md)

## Checks

- [Ending the list of known losses](known-losses.md)
- [The promises of 0.4, as a model-run check found them](promises-checked-0.4.md)
- [Leads that nobody has confirmed](open-leads.md)
- [The simulator](simulator.md)
- [Faults on real processes](fault-suite.md)
- [Real power losses on release 0.4](power-losses-0.4.md)
- [Fuzzing the parsers of 0.4](fuzzing.md)
- [One simulated workload for features that meet](combined-simulation.md)
- [The promise audit](promise-audit.md)
- [Where the documents promised less than the requirements, or contradicted each other](promise-gaps.md)
- [Each promise, as the model-run checks found it](promises-checked.md)
- [Losses that stay, and the histories behind them](indistinguishable-histories.md)
- [The last checks of 0.3](final-checks-of-0.3.md)
- [The last checks of 0.4](final-checks-of-0.4.md)
- [The known defects of release 0.1, and their tests](known-defects-of-0.1.md)
- [Reviews of the code for releases 0.2 and 0.4](code-review.md)
- [Fault tests that were changed after they failed](eased-tests.md)
- [Tests that failed when the random stream shifted](seed-dependent-tests.md)
