# The promise audit

The simulator and the fault suite share one checker, which was written together with the product. A misreading of a promise would be in
all three. `dev/audit-promises` is a second recorder and checker, written from G1 to G6, the README and `docs/` without reading the
first. `docs/promise-audit.md` lists the promises and the rules that check them.

## Method

Nine broker processes run behind the fault suite's relay, with its small caches and files. The public Java client and Kafka's Java
client run the same workloads on the same ranges, groups and topic names, so each protocol checks the other. Every operation is recorded
with its outcome and with two ticks of one counter, and nothing is judged until the end. Each of the 14 fault types is injected once, and
the cluster must recover before the next. Finally both libraries read every range from offset 0.

Topic operations are checked by a search over all orders, which counts the interchangeable operations with an unknown outcome. For every
rule, `PromiseCheckerTest` alters a valid record and expects a violation of exactly that rule.

## Findings

No run lost, duplicated, reordered or altered a record, or got a stale latest offset.

| Symptom | Cause | Change |
|---|---|---|
| 50 fetches returned an offset whose native commit had been refused, which promises no effect. | Traced in the code: a commit was stored as its coordinator died, and the next coordinator answered the retry with `UNKNOWN_MEMBER`. The request's retry loop, the session's retry loop and the fenced coordinator each dropped the earlier unknown outcome. | All three keep it, as does a reset that meets `GROUP_NOT_EMPTY`. `GroupSessionTest` covers the client's commits. |
| With `autoCommit` off, the log showed automatic commits. | A failed explicit commit stayed queued, and later polls repeated it. | It is queued only with `autoCommit`. Only the audit covers this. |
| After a coordinator moved, a native member got `INVALID_REQUEST` seven times, and its group was reset each time. | A native or KIP-848 join converts a classic group. Kafka's state machine throws if that group has not chosen its protocol yet. | The join gets a retryable refusal until the classic rebalance ends. Retriable Kafka errors are now retryable for native clients. Tested in `GroupClientsTest`. |
| A documented caveat: a Kafka listing omitted the topics of an unavailable shard, so they looked deleted. | The protocol has no field for an incomplete listing. | An entry `<unavailable-shard-N>` marks it. Refusing the listing would stop pattern consumers of healthy topics. A tool that ignores the entry still misses topics. Tested in `KafkaFailoverTest`. |
| While a shard was down, Kafka producers sent nothing to healthy topics. | A thread dump showed `send` waiting for the metadata of an affected topic, for `max.block.ms` (60 s) per record. | Documented, not fixed. Cached metadata could name a deleted topic, or an old range count that sends keys to wrong ranges. The audit sets `max.block.ms=0`, and still shares each producer among all topics. |
| A Kafka consumer got nothing and no error from up to 33 ranges for over two minutes. | First blamed on throttled disk reads, wrongly. The client's debug log showed its fetch session changing from topic names to topic ids. The broker kept the older partitions under their names, which the new responses cannot carry. | The broker answers `FETCH_SESSION_TOPIC_ID_ERROR`, and the client opens a new session. Tested in `KafkaProtocolTest`. |
| A Kafka consumer stayed on the leaders of an isolated data center, with no error and a reported lag of 0. | A deposed leader answered each fetch as empty. The native client looks leaders up every 5 s, but Kafka's only after an error or 5 minutes. | Every 2 s, a fetch session confirms the leadership of one random partition, and fails it otherwise. Only the audit covers this. |
| A KIP-848 member's `commitSync` threw "Unexpected error in commit" during a partition. | A withheld topic gave `REBALANCE_IN_PROGRESS`, which only the classic consumer handles. | These members get `UNKNOWN_MEMBER_ID`. Only the audit covers this. |

Two rules were wrong. One rejected every `OutOfOrderSequenceException`, which 32 records of the Kafka producer with the one-second timeout
got. That producer reports a batch's last error once its delivery timeout has passed, and a batch behind a failed one is out of order.
The error is now accepted only if the preceding append of the range failed too. The other demanded an offset in every
acknowledgement, and 5 Kafka records had none. A broker answers so when a retried batch is older than the five that it remembers. Such a
record must now be in the final log, and all other rules apply to its offset there.

## Review of the simulator's relaxed checks

`simulator.md` lists checks that were changed after a failure.

| Change | Verdict |
|---|---|
| Readers must advance every 30 s, instead of finishing in 2 minutes. | Stricter for stalls, but it had no limit on the total time. The limit of 2 minutes is restored, and both apply. It then found a bug in catch-up reads. |
| An unknown outcome is accepted on a topic that is deleted concurrently. | Too wide: it also covered creates, deletes and lookups. It now covers only appends. |
| A reader restarts at the earliest offset after `OFFSET_OUT_OF_RANGE`. | As strict. The error still goes to the checker, and more records are read. |
| The disk reserve is 8 MiB instead of 1 MiB. | The checks are the same, and both thresholds are still crossed. It hides that a broker accepts a reserve too small for its own startup; the default is 1 GiB. |
| The operator repeats an exclusion, and activates a broker again after a delayed drain. | Weaker: the simulator did not notice that an acknowledged exclusion was undone. That defect is fixed, and the operator now repeats the command only for a disk that joined after it. |

## Second review of changed checks

A reader who had written none of them compared every other check that was changed after a failure with its original.

| Change | Verdict |
|---|---|
| The fault suite waited for replicas and voters to spread. | Weaker: it waited for something that no operator was told. The system is fixed, and the suite reads only `cluster status`. |
| Its final read had no limit on the total time. | Weaker. The limit is back: 2 minutes, or the duration of the run if that is longer, since the backlog grows with it. |
| A missing third copy is a problem only 10 s after the seal. | As strict, because the suite requires every copy once the load stops. |
| A Kafka acknowledgement may lack its offset. | As strict. The record must be read, and the order checks use that position. |
| The Kafka producer with the short timeout may get `OutOfOrderSequenceException`, and may then store duplicates. | Weaker in the suite, which required no earlier failure and took any retriable error for an expiry. Both are now required, and duplicates are violations again. The broker instead refuses a renumbered batch with an unknown outcome, which is accepted only after an expiry. |
| `GroupFaultTest` expects an unknown outcome, not a refusal, from a fenced commit. | The old expectation was wrong: the coordinator's own retry may follow a stored attempt. It still expects one code, and checks the stored offset. |
| `GroupFailoverTest` gives each group its own name. | As strict; only the setup collided. |
| `KafkaFailoverTest` and `ForeignClientsTest` wait between cases. | As strict. The cases are about one failure, and two of three voters are outside G6. |
| `ForeignClientsTest` sends less compressible values. | Stricter, since more segments roll. |
| `JavaClientsTest` keeps adding producers while it waits for an expiry. | As strict. Late expiry below the limit breaks no promise. |
| Its helper repeats a fetch until it returns a batch. | Weaker: it ignored every error code, even "unknown topic". It now accepts only `NOT_LEADER_OR_FOLLOWER`. |
| `KafkaSecurityTest` closes a revoked consumer without waiting. | As strict; the assertion precedes the close. |
| The Kafka stampede accepts the old leader once it has resumed. | The measurement is as strict, because the wait counts against the 3 s limit. The small run in the tests ignores limits, so it no longer proves a failover. That would be a timed assertion; the fault suite proves it by requiring Kafka appends during a pause. |

## Review of the documented caveats

Besides the listing, three caveats permit a surprising result with default settings. All come from Kafka's protocol, which gives a broker
nothing to recognize a retry by: a producer without idempotence can store a batch twice, an admin client's retry can meet its own create
or delete, and a timed-out commit from outside a group can overwrite a later one. A fourth is Seglog's own: just after a coordinator
moves, a group appears empty, so an operator's reset or delete is accepted although the group has members.

## Second audit

A reader who had written neither the product nor the audit repeated it after the store's version 2, rack relays, suspended heartbeats, the
warm-up, the new producer and the Kafka epoch rules.

**Was it weakened since `9da1021`?** No checker changed. The Kafka producer lost `max.block.ms=0`, which is stricter. The wait between faults reads
`cluster status`, as an operator would. "The outcome is unknown" is a newly accepted error, but only after a failed append of the same producer
and range, and a duplicate is still a violation.

| Promise that it did not reach | Now |
|---|---|
| Searches by time, which use the new index | `SEARCH_FINDS_FIRST_MATCH`, with timestamps that repeat and decrease |
| Failover with suspended heartbeats. Constant load kept every connection busy. | `--idle` |
| The same guarantees with relays, several data loops, the warm-up, TLS and compression | `--set`, `--compression` |
| No exception stops a shard replica | The brokers' logs are searched. |
| fsync, retention, trims, unclean seals, access rules, quotas, memory limits, G5's 30 s | Still left to the simulator and named tests |

The first run with TLS had three of these four findings. It was also the run on the most overloaded host, with a load average of 80 to 90.

| Symptom | Cause | Change |
|---|---|---|
| After a restart, two Kafka producers each made no progress on one range for over 2 minutes. | First blamed on a stuck duplicate search, wrongly. The broker's log showed the 4 KiB limit of unauthenticated frames. A client with a certificate sends no login request, so its first Produce counted as unauthenticated. Each retry closed the connection again. The tests had used certificates only for small admin requests. | A listed certificate lifts the limit right after the TLS handshake. Tested in `KafkaSecurityTest`. |
| A classic and a native member committed the same three ranges, which moved offsets back 10 times. | The conversion of a classic group forgets the ranges of topics that are not assignable. The [earlier fix](consumer-groups.md#fencing) covers an assignment that is still held, but not a released one whose topic is withheld later, as the log showed here. The run had no client logs and lacked both fixes, so either order is possible. | The converting join waits until no classic member can own such a range, and a member cannot commit a topic that its assignment omitted. Both tests in `KafkaMembershipTest` failed before. |
| A KIP-848 Java consumer's `poll` threw "Cannot set a new position" twice. | `FetchCollector` checks that a partition is fetchable and later sets its position, while the client's background thread can invalidate it. | None: the race is in the client. It is documented, and still counts as a violation. Hiding leader epochs might avoid it, but clients need them to detect a recreated topic. |
| A documented caveat: the search for a renumbered batch stops after 64 MiB. | It starts at the first record with the batch's timestamp. With event times, that can be the start of the log, so the search misses the tail. A new test in `KafkaListenerTest` stored a record twice. | It also covers as many records before the producer's last five batches. |

The last change narrows the defect and does not remove it. A duplicate now needs a lost response, a timeout, more than five overtaking batches, and about
64 MiB on both sides of the copy. Two exact designs were rejected by reasoning. An unbounded search of a large range outlasts the delivery
timeout, which starts another epoch and another search. Refusing after an incomplete search also starts another epoch, on all partitions.

**First use.** In a fresh clone with an empty Maven repository, the first build took 51 s. The README's commands, `kcat`, the group and
broker commands, every command of the security page, `bin/package`, the example project and a three-broker deployment from the archive worked, on
other ports. The Java client's example failed with "cannot find symbol" where `java` was release 17, so the page now names the JDK. The systemd
unit was only read. Four statements were stale or repeated.

## Runs

Runs 1 to 11 ran on a shared 32-core host.

| Run | Faults | Acknowledged appends | Result |
|---|---|---|---|
| 1, 2 | Stopped at the shard outage | | Blocked Kafka producers |
| 3 | 12 types | 7,544,449 | Refused commits were stored; group resets; consumer stall; the sequence rule |
| 4 | All 14 | 11,120,170 | Consumer stall; KIP-848 commit error; the offset rule |
| 5 | Full restarts and partial partitions, with client logs | | Reproduced the stall |
| 6 | Stopped at the ninth, a partition | | Consumer stall on isolated leaders |
| 7 | Five partitions | 1,038,187 | 2 violations of the sequence rule, which wrongly took the preceding append from any producer |
| 8, 9 | All 14 | 2,287,752 and 2,143,235 | No violation |
| 10, on `b076b66` | All 14 | 2,255,328 | No violation |
| 11, on `b076b66` | As run 7 | 805,971 | No violation, but no sequence error occurred, so the cause in run 7 is unconfirmed |
| 12, seed 2, on a four-core machine | Stuck at the start | | A Kafka producer's timeouts and epoch changes sustained each other, after the broker had begun to search for duplicates at each new epoch |
| 13, the same on `e276fcb`, with that search limited | All 14 | 470,564 | No violation |

Runs 1 to 11 used seed 1. Run 10 took two minutes. It also checked 23,212 refused appends, 139,535 with an unknown outcome (3,569 of them
were stored), 15,238,225 delivered records, 11,471 latest offsets, 12,911 topic operations, 51,797 range commits, 12,498 fetched
commits, and 1,190 sealed segments across a join. Most unknown outcomes are Kafka sends, none of whose failures count as definite.

The second audit ran on the shared host, with data on tmpfs. "Forced" means relays, two data loops and the warm-up. TLS runs use relays and 15,000 records/s, and
omit the partitions.

| Seed | Commit | Options | Acknowledged | Refused | Unknown | Records read | Result |
|---|---|---|---|---|---|---|---|
| 11 | `3d59230` | The earlier audit, unchanged | 3,055,116 | 44,588 | 126,571 | 20,226,130 | No violation |
| 12 | `3d59230` | Forced, idle, LZ4 | 3,941,838 | 185,872 | 563,015 | 27,781,422 | No violation |
| 13 | `3d59230` | TLS | 2,472,635 | 61,549 | 416,820 | 19,795,332 | 18 violations: the first three findings |
| 13 | With the fixes | TLS | 2,539,002 | 91,751 | 160,271 | 16,144,039 | No violation |
| 14 | `90f15dc` | Mostly disk faults, 15,000 records/s | 676,603 | 33,042 | 22,957 | 5,674,324 | No violation |
| 15 | `8fbc0c1` | Four stops, four replacements, zstd, 4,000 records/s | 362,524 | 178 | 668 | 3,389,563 | No violation |
| 21 | `8fbc0c1` | Defaults | 3,233,411 | 61,017 | 87,397 | 22,440,515 | No violation |
| 22 | `c5e8223` | Forced, idle, LZ4 | 4,604,622 | 132,139 | 162,839 | 30,716,899 | No violation |
| 23 | `c983d28` | Defaults | 4,302,042 | 87,606 | 194,727 | 29,326,002 | No violation |
| 24 | `c983d28` | TLS | 1,094,103 | 11,258 | 21,985 | 11,192,999 | No violation |
| 25 | `c983d28` | Forced, idle, LZ4, 15,000 records/s | 1,214,744 | 32,177 | 33,451 | 11,364,979 | 1 violation: the Java consumer's race |
| 31 | **`39d6889`, the final code** | Defaults | 2,099,037 | 25,610 | 64,603 | 15,172,463 | No violation |
| 32 | **`39d6889`** | TLS | 1,129,097 | 27,952 | 32,655 | 9,175,620 | No violation |
| 33 | **`39d6889`** | Forced, idle, LZ4 | 1,658,222 | 41,705 | 53,123 | 12,459,236 | No violation |

No run lost, duplicated, reordered or altered a record. Nothing in `39d6889` fixes the consumer's race, so it can fail a later run. Seeds 31 to 33
also checked 5,670 searches by time, 32,561 latest offsets, 39,593 topic operations, 154,033 range commits and 3,485 sealed segments across a join.
With seed 15, only the producers with the one-second timeout had failures. Whether the maintenance or the overloaded host caused them was not examined.

## Third audit: release 0.2

### Coverage

The promises were listed again from G1 to G6, the README and `docs/`. Those that are new since 0.1, or that had no rule:

| Promise | Before | Now |
|---|---|---|
| Followers serve only committed records | Readers name a data center, and `inbound_partition` leaves uncommitted batches | The same |
| Groups survive a handover or a coordinator's crash | The four group rules under `stop`, `replacement` and `kill` | The same. `dev/check-group-moves` measures the pauses. |
| Compaction keeps each key's latest value, and tombstones for a scan | Not checked | Two rules, over a log that is assembled from all acknowledgements and reads |
| A trim removes only earlier records, also if the seal deletes the segment | Not checked | Both libraries trim to their readers' position, while segments roll every second |
| A record refused at a storage quota is not stored | Not checked | The quota is set and removed every 4 s. Kafka's `POLICY_VIOLATION` counts as a definite refusal. |
| A store that cannot open repairs itself | Only if `bit_flips` hit both catalogs | The fault `damaged_store` |
| A volume that is mounted again in time is accepted | Not checked | The fault `unmounted_volume`. Runs reached both outcomes. |
| No offset is reused after an unclean seal | Not checked | Still not: a double loss would break G1 for every other range. `UncleanSealClientsTest` uses real clients, without load. |
| Retention's margin, access rules, rate quotas | Not checked | Still not |

The new rules were shown to fire only on altered records (`PromiseCheckerTest`, `CompactedRangeCheckerTest`), not on a broker with a planted bug.

### Findings

The first two came from reading the changes to seals, disk replacement, read leases, group copies and handovers. Each change has a test that failed before it.

| Symptom | Cause | Change |
|---|---|---|
| An acknowledged record disappeared in a seal that was not marked unclean and left no gap. | A broker crashed between salvaging a replica and the unclean seal, and its replica then counted as intact. | The replica [stays marked as damaged](unclean-seal-gap.md#a-salvage-whose-seal-is-never-applied) until the seal. |
| Keys and backups inside `data.dir` were deleted when a damaged store repaired itself. | The quarantine deleted every entry that it had moved. | It deletes only what a broker writes (`DamagedStoreTest`). |
| A native reader got nothing on six ranges for over 20 s of a partition (seed 8212). | An isolated leader refused producers once it had lost its quorum, but kept its subscriptions. In the simulator, the reader's route check took 10 s. | That leader also ends its subscriptions: 1.6 to 1.8 s with four seeds, and 5.5 s with one (`DatacenterOutageTest`). |
| Kafka producers made no progress on some ranges for 20 to 27 s in two of eight partitions (seed 8102), and on 82 ranges for about 45 s while a data center was isolated (seed 8306). They recovered during the fault, without a wrong result. | Unknown. Java's client asks its least loaded connection for metadata, which may keep being an isolated broker. | **None.** |
| 20 s after all brokers had restarted, the Kafka producer with the one-second timeout still failed 318 of 2,883 appends in a window (seed 8306). That violates `WRITERS_RECOVER`. | Not established. The run shared 16 cores on a host at a load of about 60. In eight more such restarts of that build, all writers recovered after 2 to 10 s. | **None.** |

**Wrong guesses.** The first version of the salvage test failed with and without the fix, because the simulated network delivered the stalled proposal after the
partition. It now resets those connections. The Kafka stall was first blamed on the time that an isolated broker needs to consider its peers dead, after
which it closes a Metadata connection. For a rack or a data center, that takes under 4 s in the simulator. A broker that is isolated alone needs 26 s, but it was not involved.

An earlier run had a range without appends for two minutes during `inbound_partition`. "Keep fallback followers out of the leader's failure domain" had fixed that,
and the fault requires progress. Seed 8102 injected it six times.

### Runs

The first seven runs had a virtual machine with 8 vCPUs each. The others shared a 32-core host at a load of 20 to 100. The rate is 10,000 records/s unless
stated. "Forced" means relays and two data loops. Four further runs were stopped early to change the build or release a machine, and were not checked.

| Seed | Commit | Faults and options | Acknowledged | Refused | Unknown | Records read | Result |
|---|---|---|---|---|---|---|---|
| 8101 | `096bbd6e` | The earlier audit, 15 faults | 2,010,244 | 12,672 | 53,311 | 14,915,320 | No violation |
| 8102 | `096bbd6e` | The earlier audit, 10 partitions | 1,602,296 | 747 | 17,278 | 11,963,478 | No violation |
| 8201 | `096bbd6e` | The earlier audit, 14 disk faults and restarts | 1,583,897 | 3,654 | 12,557 | 12,701,023 | No violation |
| 8211 | `096bbd6e` | 6 faults | 631,921 | 22,726 | 22,660 | 4,550,023 | No violation |
| 8212 | `096bbd6e` | All 17 | 2,629,521 | 37,382 | 53,739 | 18,822,916 | No violation |
| 8213 | `096bbd6e` | All 17, two data loops | 2,434,243 | 43,198 | 68,417 | 16,274,194 | No violation |
| 8111 | `0b83fd27` | All 17, forced, idle, LZ4 | 2,284,159 | 35,177 | 61,037 | 14,683,610 | No violation |
| 8301 | `096bbd6e` | The two new faults, 2,000 records/s | 151,898 | 3,141 | 338 | 1,470,283 | No violation |
| 8302 | `0b83fd27` | 6 partitions, 3,000 records/s | 382,076 | 8,306 | 1,216 | 4,331,746 | No violation |
| 8303 | `7506d4a0` | All 17 | 1,731,349 | 31,276 | 24,349 | 14,282,467 | No violation |
| 8304 | Just before `ad1fd3da` | 10 faults, TLS, 5,000 records/s | 967,606 | 32,393 | 20,804 | 8,108,062 | No violation |
| 8305 | `4a09e450` | All 17 | 1,931,498 | 31,411 | 42,722 | 14,409,399 | No violation |
| 8306 | `3f1c2673` | All 17 | 2,705,222 | 46,203 | 48,964 | 19,705,756 | **1 violation of `WRITERS_RECOVER`** |
| 8307 | `3f1c2673` | Four `kill_all` | 477,593 | 60,762 | 33,514 | 3,197,874 | No violation |
| 8308 | `3f1c2673` | Four `kill_all` | 374,605 | 20,774 | 39,113 | 2,534,369 | No violation |
| 8400 | `f439189a` | All 17, quiet host | 1,664,771 checks | | | | **1 violation of `FAILURES_ARE_TEMPORARY`**: the race in Kafka's KIP-848 consumer |
| 8401 | `9253d175`, the final code | All 17, quiet host | 1,794,261 checks | | | | No violation |

No run lost, duplicated, reordered or altered a record. Seed 8306 also checked 4,245,801 records and 67,245 tombstones that scans skipped, 21,247 refusals at the
quota, 794 trims, 23,459 latest offsets, 24,122 topic operations and 84,114 range commits. A full run is `dev/audit-promises --rate 10000 --seed N`.
