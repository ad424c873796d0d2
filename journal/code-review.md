# Code reviews

A model that wrote none of this code reviewed `protocol`, `runtime`, `client`, `storage`, `membership`, `raft`, `metadata`,
`replication` and `server`.

## Method

1. Follow an append, a recovery, a lookup, a delete and a repair through the code. Compare the result with the authors' known gaps.
2. Reproduce a suspected defect: with a test where the simulator can show it, and otherwise on three real brokers
   (`seglog cluster start --memory-per-broker 256MiB`, which gives a 128 MiB heap). Each real run was made once before and once after.
3. Look for repeated logic with a clone detector, by searching for idioms, and by counting references to each member.

Read in full: `protocol`, `runtime`, `storage`, `raft`, `replication`. Not read: gossip's failure detector and placement, shard
bootstrap and placement, the load balancer, the client's links and groups, and the security code.

The seal protocol, deduplication, Raft and store recovery showed no defect. Every finding lies outside what the simulator checks:
memory, CPU time, operating system errors, and retention under wrong clocks.

## Fixed

| Defect | Evidence before the fix | Fix and test |
|---|---|---|
| **One wrong clock deleted acknowledged data.** A shard leader 30 days ahead applied retention at once. One 30 days behind recorded seal times that made its successor do so. | Two new cases of `ShardLeaderTest` failed. | `ClusterClock` takes the median of up to five brokers, and retention waits for it. |
| **Creating topics stopped every broker.** The limit was 1,000,000 ranges per shard at any heap size. | 3 of 3 brokers exited with `OutOfMemoryError`. | `metadata.state.bytes`. Creates are refused, and the cluster keeps working. `ShardLeaderTest`. |
| **Writing many ranges made every broker unresponsive.** A led range costs 4.3 KB of heap, with its two followed replicas. | No broker answered in the ninth topic of 10,000 ranges. | `replication.range.state.bytes`. Appends to the sixth topic fail, and loaded ranges keep working. `BackpressureTest`. |
| **Connection buffers had no total limit,** for incomplete frames or for unread responses. | A broker exited at the ninth connection with 15 MiB of an incomplete frame. | `ConnectionMemory` closes the largest holder; 30 such connections are harmless. `ConnectionMemoryTest`. |
| **A briefly full disk stopped the store and the Raft journal until a restart.** So would a lack of file descriptors. | A tmpfs was filled and freed. Creates and appends still failed. | `ExhaustionRetrier`. Both work after space returns. `ExhaustionRetrierTest`; the descriptor case was not run on a broker. |
| **A client with a fast clock could block topic creation for everyone.** After 65,536 creates and deletes, the request history's horizon moved to that client's time. A slow clock blocked only its own client. | A new case of `TopicCommandsTest` failed. | A half-full history refuses future times, and clients use a broker's clock. `AdminCoreTest`. |
| One frame of highly compressed batches could occupy a data loop for minutes. | Calculated: thousands of batches of 64 MiB each. | `AppendValidator`, for both protocols. `AppendValidatorTest`. |
| `segment.bytes=1` used heap for each append without limit. | Reading. | Above a replica count, segments get the default size and age. `BackpressureTest`. |
| Request histories could reach about 200 MB at any heap size. | Reading. | The leader sets their limit from its budget. `TopicCommandsTest`. |
| Three budgets were sized per broker, but applied per data loop. | Reading. | `MemoryBudgetsTest`. |
| A timestamp search recursed once per cached read, and held each buffer. | Reading. It needs a high timestamp in the trimmed part of a large cached segment. | Each read is a new task. No dedicated test. |

Options not taken:

- Recovering each log from `ENOSPC`. The store, its checkpoints and the journal would each need a retry state. Blocking in the
  file layer reuses the handling of hung disks, which the simulator covers.
- Closing the connection that crosses the buffer limit. Idle holders would keep the memory, and working clients would be closed.
- A monotonic shard time. It fixes slow clocks, but makes one forward jump permanent.

A wrong guess: a delayed `UpdateReplica` seemed able to list a replica that its broker had just deleted. It can, but a
replacement is listed as incomplete, so it is copied again.

## Outside assumptions

| Assumption | Check |
|---|---|
| Netty registers a channel inline on its own loop, and completes a deregistration in a later task. | Holds in `AbstractChannel` of 4.2.21. |
| A failed write with a void promise reaches `exceptionCaught`. | Holds in `VoidChannelPromise`. |
| A refused connection is recognizable by its message. | `Errors` builds it from the errno text. With another text, failover waits for a timeout. |
| The JDK aligns heap buffers for `O_DIRECT`, and a failed write leaves a direct buffer's position unchanged. | Holds in `IOUtil` of JDK 25. |
| Brokers run on tmpfs and ext4. | Run. ZFS and overlayfs were not; a probe falls back to buffered I/O. |
| `O_DSYNC`, directory syncs and failed fsyncs behave as the code assumes. | The order of the calls was reviewed. The kernel source was not consulted. |

## Structure

The 60 largest of the detector's 414 pairs were mostly constructors, options and protobuf fields. Reading found the real copies:

- Merged: two request batchers, two LRU caches, two batch readers, four CRC-32C functions, the scrubber's search for an end offset,
  and two tests for a writable store.
- Deleted: `runWhenReady`, `needsUncleanSeal`, and the callback of `findScanOffset`, which always ran inline.
- Renamed: `Lane`, `isSound`, `isWorthProbing`, `isInDoubt`.
- Added: `ArchitectureTest` (module order, determinism) and `DiskCompatibilityTest` (the data directories of storage format 1).
- Kept: `LedRange`, at over 500 lines. It is one state machine, and a split would share its phase between files.

## Remaining

| Gap | Effect |
|---|---|
| Wrong clocks on most sampled brokers. | Retention follows them. A client that reads a broker's wrong clock may be refused for a minute under churn. |
| `ENOSPC` is not retried in an fsync. | The log stops until a restart, as before. No data is lost. |
| Two consecutive damaged frame headers, or both catalogs damaged. | The store refuses to open, and says to start with an empty directory. Opening it could report stored data as absent. |
| Snapshots are encoded on the control loop. | A very large shard can cause an election. |
| A fence that finds no replica is kept until a restart. | One map entry per such range. |

## Second review: Kafka, groups, security, operations and first use

Another model that wrote none of the code read `kafka`, `groups`, `security`, the TLS and handshake code, the native and HTTP
listeners, operator services, load balancing, replica maintenance and the commands. It then followed the manual in a fresh clone
(with a filled Maven cache) on plain and secured local clusters. `loadgen`, `system-tests` and `benchmarks` were searched for repeats, not read in full.

| Defect | Evidence before the fix | Fix and test |
|---|---|---|
| **A producer with `acks=0` lost most records on a healthy cluster.** It closes once its socket has taken the last request, and a paused connection discarded what it had received. The simulated network delivers those frames, which hid it. | `kcat` sent 5,000 records, twice: 320 and 641 were stored. | Kafka connections drain for up to 30 s. Both later runs stored 5,000. `KafkaProtocolTest`. |
| **One heartbeat stopped a coordinator.** RE2/J recurses once per operator. | A pattern with 9,000 nested groups caused a `StackOverflowError`. | At most 500 operators. `RequestChecksTest`. |
| **`cluster start` failed for good after a decommission,** because the removed broker exits. | It failed twice on five brokers. | A refused broker exits with status 3, and the launcher continues. `OperatorCommandsTest`. |
| Every broker listed every group. The Java client merges the answers; librdkafka does not. | librdkafka listed one group twice, each with `NOT_COORDINATOR`. | A broker lists the groups that it coordinates. `GroupApiVersionsTest`. |
| DescribeGroups before version 6 closed the connection for a native or KIP-848 group. | The same call: the response had a field of version 6. | The group is `Dead`, as the library reports it for those versions. The same test. |
| kafka-python 2.0 could not authenticate, because it sends version 0 of SaslHandshake. | `NoBrokersAvailable`. | Tokens without a header are accepted. `KafkaSecurityTest`. |
| A classic subscription was parsed before the memory check. | Outside a broker, a payload of 4.5 MB used 106 MiB. | A payload limit. `KafkaMembershipTest`. |
| Byte quotas did not pause Kafka connections, and offset fetches revealed hidden topics. | Reading. | Fixed with the security work. `KafkaSecurityTest`. |

Wrong guesses:

- A subscription of 1.6 million topics seemed certain to exhaust the heap. Kafka's codec refuses more than a million elements, so only smaller ones do.
- An unchecked exception in a group handler would stop the broker, and some request seemed likely to cause one. About 48,000 requests,
  generated from Kafka's schemas with boundary values for every API except SASL, stopped none. One reset a group, as designed.

Merged: two SVG writers, five topic id conversions, two raw Kafka test clients, three messages for incomplete output, two searches for a
range's bounds, and two connect-and-call wrappers. Two unused simulator accessors were deleted.

| Remaining gap | Effect |
|---|---|
| Patterns are matched on the control loop. | A pattern at the operator limit over 100,000 topics may delay it for seconds. Not measured. |
| A Kafka request with `validateOnly` needs only `describe`. | It can succeed where the real request is denied. |
| Native subscriptions and Kafka fetch sessions each schedule their uncached reads. | Similar logic exists twice. One pushes on the range's loop, and the other pulls across loops. |

## Third review: membership, bootstrap, links, wiring and commands

A third model read gossip, ring placement, shard bootstrap, the client's links and admin, the broker's wiring, most of the commands and the
launcher, and most of `security`. It also fixed the known defects in [exclusions](membership.md#durable-exclusions-and-joins) and
[memory](memory-limits.md).

| Defect | Evidence before the fix | Fix and test |
|---|---|---|
| **A DNS outage would stop a cluster that uses host names.** Each datagram waited for one resolver thread, and was dropped if its lookup failed. | Reading. Not run against a DNS server. | The last address stays in use and is refreshed in the background. `HostResolverTest`. |
| **`data.dir="/data"`, `~/data` or `/data # ssd` named a new directory,** and starting on one excludes the broker's real disk. | The loaded setting showed the wrong path. | Refused, as are hosts with a port or quotes. `BrokerConfigTest`. |
| **In the C locale, `produce --header h=ü` stored replacement characters.** | One run. | The scripts select UTF-8, and English system messages, on which the detection of a full disk depends. `DistributionTest`. |
| **An interrupted command could crash its JVM, or the next one.** It wrote its class archive while it exited. | Of about 140 concurrent runs under `timeout`, two had a SIGSEGV on the main thread after SIGTERM, and one failed to start. | One run lists its classes, and a separate JVM archives them and renames the file. The same number of runs printed nothing. Start time is unchanged within noise (0.8-1.1 s against 0.9-1.0 s on a busy host). `DistributionTest`, which catches the old race only by chance. |
| Per-loop budgets were divided by the loop count that the host would choose, not that of the data directory. | Reading. | `MemoryBudgetsTest`. |
| `declare-lost` of a running broker with a failed disk was refused if that broker got the request. | Reading. | It forwards the request. No dedicated test. |
| A client that lost power kept its connection for over two hours. | `tcp_keepalive_time` is 7,200 s. | Probes start after 60 s. Not tested. |
| systemd restarted a decommissioned broker every 5 s. | Reading. | `RestartPreventExitStatus`. Not run. |

The guess about the crash was that one run rewrote an archive that another had mapped. Both crashes were instead in a JVM that was
handling SIGTERM, so a private file with an atomic rename would not have been enough.

Merged: two binary searches, two calls on a temporary channel, the range options of `topic trim` and `topic seal-unclean`, and two range key
conversions. `BufferMonitor` was split from `NettyConnection`. A count of references found no dead member outside the client's public API.
Of 25 variants of the sample broker file, 20 were read as intended and 5 were refused with their cause.

Netty's epoll sources (a 4.1 version; those of 4.2.21 were not available) confirm that a failed `accept` leaves the listener open, and that a
half-closed socket is read to its end although reading is paused.

| Remaining gap | Effect |
|---|---|
| A native client does not check the cluster id, and never forgets a broker's address. | If another cluster takes over such an address, that cluster can answer a lookup. |
| A secured Kafka connection counts as a client from its first request. | Unauthenticated peers can hold `connections.max` for 30 s each. |
| A first lookup of a host name waits behind slow refreshes of others. | During a DNS outage, a new broker is reached late. |

`bin/test` ran twice on two cores that other work shared, in 29 and 23 minutes (38 and 33 CPU minutes). Two failures depended on speed. Nine
restarted brokers needed 90 s to start at a host load above 100, so appends of `CrashRecoveryTest` timed out; it passed in the second run, and on
two unshared cores in 112 s. `OperatorCommandsTest` reported the intended exit of a decommissioned broker as a crash if that came first.

## Fourth review: everything since commit 9da1021, and the upgrade

A fourth model read the whole difference in shipped code since that commit, and all of `storage`. It did not read the changes to `loadgen`,
`benchmarks`, `simulation` and `system-tests`.

| Defect | Evidence before the fix | Fix and test |
|---|---|---|
| **An upgrade after a crash marked intact active segments as damaged, on all three replicas.** A pack file of version 1 is numbered after log files that hold later batches. The replay extended a span from that file back into an older log, so the span covered no file. | Three real brokers: 31 damage reports on each, and a range stayed unavailable. The version 1 fixture passed, and the simulator writes only the current format. | A replay starts new spans. The store's author then found a pack file between two replayed logs, so a read now scans its whole span before it reports damage. `FormatUpgradeTest`. |
| The warm-up deleted any directory named `warm-up` in `data.dir`, before the check that refuses a foreign directory. | Reading. | A name of Seglog's own. `WarmUpTest`. |
| A new broker that was killed in its warm-up refused to start with `warmup=false`, because its directory was not empty. | Reading. | The leftover is ignored. `WarmUpTest`. |
| The warm-up's brokers had the ids 0 to 2 and the cluster id `seglog`, and kept probing the port of the one that it stops. A real broker of that cluster id on that port would have accepted their gossip. | Reading. | A random cluster id. No dedicated test. |

Suspected, and found correct:

| Suspicion | Why it is safe |
|---|---|
| A handler retains a frame that lies in the receive buffer, or indexes it from 0. | Each use of `retain` or index 0 is on a copy or a slice. One comment still allowed retaining, and was corrected. |
| An eager flush or a push inside `onCommit` re-enters its caller. | Writability and close events are deferred, and a listener removes only itself. |
| A relay makes a lookup stale. | The lookup passes through the relay's coalescer, which joins only requests that are sent later. |
| A snapshot that finishes late replaces a newer one. | Compaction and sending both compare its index again. |
| A recycled log file is read from stale cached pages. | Linux's `__iomap_dio_rw` invalidates the pages of a direct write, or falls back to a buffered write. With `O_DSYNC` it uses FUA or a cache flush. Buffered reads start only once a file is complete. |

### Upgrades on real processes

The brokers had 4 MiB data files, so that 15 to 24 pack files of version 1 existed. All clients were those of the old build. Each run had verified
load at 1,500 records/s with topic churn, one slow producer from start to end, and a group that read 7,000 of 20,000 records before the
upgrade and the others after it.

| Run | Result |
|---|---|
| 3 brokers, SIGKILL of all after the load, before the fix | The slow producer timed out, and its range stayed unavailable. |
| The same, after the fix | No failure. The slow topic and the group's records were exact. |
| 3 brokers, rolling, native client | 177,511 records, no failure or violation. The longest stall was 385 ms. |
| 6 brokers, rolling, Kafka client | 275,033 records, no failure or violation. The longest stall was 635 ms during the upgrade, and 1.7 s before it. |
| At commit 0f2d2c5: the SIGKILL run again, and 5 brokers rolling with 10 s between steps | 70,410 and 243,299 records, no failure or violation. The longest stall was 373 ms. |

The lesson: a format migration needs a fixture with the state that a running system has, above all slow active segments, and a real
upgrade before the release.

### Structure

`RangeView` now holds the read side of `LedRange`. The clone detector's 107 new pairs were fields, constructors and options. A count of
references found no dead member outside the client's public API.

Three changed tests were read again. `OperatorCommandsTest` accepts the intended exit of a decommissioned broker, still requires
health and three copies, and now repeats the decommission. `KafkaProtocolTest` creates three large topics instead of one, because a
partition takes a quarter of the memory; its assertions are unchanged. `RollTest` waits 2.1 s instead of 1.1 s before it reads a write rate, which
now needs two samples by design. That wait precedes the roll, whose limits are unchanged.

The Kafka stampede's client now names itself as the Java client. That is faithful to that client, and its check and timeouts are unchanged,
but it is a lighter workload: above 64 brokers, only the Java client gets a trimmed broker list. The result therefore says nothing about
a stampede of librdkafka or sarama clients, and is not comparable with the earlier runs.

| Remaining gap | Effect |
|---|---|
| `has_members` and `coordinator_id` were added to commands of version 1, and a member of the old build ignores them. | After an upgrade, replicas can differ in these two values until the group's next session and commit. A reset may then be accepted as early as in that build. Offsets do not differ. |
| The upgrade reads all data before the broker listens. | With large disks it outlasts `repair.grace.period`. Not measured. |
| A fetch of offsets can overtake an unacknowledged commit of a removed member. | The next owner repeats records, which at-least-once delivery allows. Any broker serves fetches, so a fix must hold assignments in all three group protocols until such commits are resolved. |
| No committed test runs two builds together. | The upgrade runs above were made with a temporary script. |
