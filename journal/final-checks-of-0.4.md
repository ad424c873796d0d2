# The last checks of 0.4

They were model-run on one 32-core machine. It also ran the simulator and other checks, and its load average was about 85 in the largest scripts, so the times are no benchmark.
Two changes to the product follow dbe668b9: 4e35203e includes a fix of the local launcher, and 9f6f21ff a change of `TxnOffsetCommit`. No check found a lost record or a wrong answer.

| Check | Commit | Result |
|---|---|---|
| The 122 reproduction scripts of the known bugs | dbe668b9 | 119 passed, and [one failed](#topic-churn). Two [no longer fit](known-losses.md#the-reproductions), and did not run; a copy of `topic-reused-id-reads-deleted-records` that answers `PING` passed. |
| `dev/check-upgrade` from 901cf7b, 6dd1e1fb and 2d039fad, with and without `--kill` | 71c353dc | All six passed. |
| The README's `cluster start` and quick start in a fresh clone, with a filled Maven repository | dbe668b9 | Passed. The start took 50 s with its build. |
| The unpacked archive, with the main job and a killed rack | 4e35203e | Four runs verified every record without a violation. In each, [appends timed out in the warm-up](#the-cold-start-of-the-main-job), and in one an append failed at the kill. |
| `bin/ecosystem-suite` | 71c353dc | Five of six classes passed. The three skipped cases apply only to Kafka. [`Differential` failed](#the-comparison-with-kafka), and passed on 28ff8406 after two corrections of the test. |
| Its `Streams`, `Connect` and `Spring` classes | 9f6f21ff | Passed |
| `dev/check-group-moves` | 4e35203e | The first run had [10 results outside their limits](#group-moves), and the second none. |
| The same with `--idle-groups 200 --idle-members 2` | 4e35203e | Passed. Each phase moved 49 groups, and disturbed none. |

The [power losses](power-losses-0.4.md) and the [promises](promises-checked-0.4.md) have their own pages. Sarama 1.62 and the scripts' `--control` runs were left out. Of the checks above, only the ecosystem classes ran after 9f6f21ff.

## Simulator seeds

`bin/simulate --first-seed 940000001 --seeds 20000` on dbe668b9 covered 738,000 s of virtual time, and found no safety violation. **Seed 940008228 made no progress.** Of four brokers, one was lost, and two were drained at once.
Both drains wait, and say that a broker must be added or activated, which is right. The simulated operator activates no broker while its drain is pending, as in [one seed of 0.3](final-checks-of-0.3.md).

## The test command

`bin/test` in a fresh clone of dbe668b9 failed one test, by [a race in `cluster add`](bugs/operator-added-broker-unknown.md), which 5c3f4a03 fixes. On 51b5af13 it failed because a mutation still patched the rule that 9f6f21ff had replaced; it now patches the new rule.

## Upgrades

Each is one run of three brokers and four clients on four cores. The ranges are over the clients.

| From | Stop | Appends paused, s | Reads paused, s |
|---|---|---|---|
| 0.1 | Graceful | 6.6 to 7.2 | 7.8 to 9.1 |
| 0.1 | SIGKILL | 6.1 to 6.7 | 6.4 to 8.1 |
| 0.2 | Graceful | 8.0 to 8.4 | 8.8 to 13.1 |
| 0.2 | SIGKILL | 6.3 to 6.5 | 6.6 to 7.8 |
| 0.3 | Graceful | 6.5 to 6.6 | 7.0 to 8.0 |
| 0.3 | SIGKILL | 7.2 to 7.6 | 7.9 to 11.2 |

The documents gave 6 to 8 s for appends, and now give 6 to 9 s.

## Topic churn

`topic-churn-heap-uncounted` fails on an exhausted heap or any failed call. No broker exited, and the live heap stayed below 50 MB, but two calls timed out in 201,800 topics.
Its four cores also ran two other scripts and several builds. The script keeps no logs, so a copy that keeps them ran beside other scripts, and had one timeout:
a lookup exceeded its 1.5 s, the same limit as in 0.3, just as the script's `GC.class_histogram` stopped a broker. The first two timeouts probably had that cause too.
Without other scripts on its cores, the unchanged script then passed with 275,200 topics.

## The cold start of the main job

`seglog bench --workload teams --brokers 6 --memory-per-broker 1GiB --rate 10000 --duration 40s --rack-fault kill` starts to write to 7,200 new ranges at the full rate.
The generator shares the brokers' cores. The warm-up offers about 200,000 records, and the failed ones are estimated from the number of stored records.

| Release | Cores | Other load on them | Warm-up p99, s | Failed in the warm-up | Longest stall at the kill, s |
|---|---|---|---|---|---|
| 0.4 | 8 | The simulator and the idle groups | 13.8 | 9,000 | 1.5 |
| 0.4 | 8 | The simulator | 13.3 | 9,000 | 1.4 |
| 0.3 | 8 | The simulator | 10.1 | 6,000 | 0.8 |
| 0.4 | 12 | The simulator, with 19 of 24 cores | 16.8 | 64,000 | 0.7 |
| 0.4 | 8 | None pinned to them | 9.2 | 2,000 | 1.1 |

The appends exceeded the benchmark's delivery timeout of 10 s, and their errors name lookups and shard operations that timed out. 0.3 failed appends too, and single runs under different load do not show which release is worse. The cause was not profiled.

In the last run, one append also failed in the second of the kill, so the command exited with 75. It failed within 0.8 s, and the only such error in the log is `OUTCOME_UNKNOWN` after `OUT_OF_ORDER_SEQUENCE`.
Probably a batch that had timed out in the warm-up left a gap in its range's sequence, and the next batch was in flight to the killed leader. `RangeWriter.restartSequence` fails such a batch, because a repetition could store it twice.

## The comparison with Kafka

1. On 71c353dc, eight listed differences of `EndTxn` had vanished, and none was unlisted. Since 400004e0 a transaction takes no offset at its start, as on Kafka, and the table still had that row. It is now removed.
2. On 28ff8406 without the row, the run ended before the comparison: Apache Kafka answered a case's setup with `TOPIC_ALREADY_EXISTS`. The four cores were overloaded, so its broker had probably repeated the request to its controller; that was not traced.
3. On idle cores, `TxnOffsetCommit` got `COORDINATOR_LOAD_IN_PROGRESS` in all attempts. Since 9f6f21ff, a request on another connection must be repeated on that connection, as Kafka's clients do after this error.
   The harness changed brokers at every attempt. It now keeps its connection after this error.
4. With both corrections, which a second model has read, all 877 cases differed only as listed.

## Group moves

In the first run, the eight cores were 98% busy, and shared with the simulator and, in part, a build. One library paused for 1,056 ms in the rolling restart, and nine for 1.3 to 1.8 s when brokers were added,
against a limit of 1 s. An append then took 1.2 s, so the writer stalled too, which is a [known issue](../docs/known-issues.md). No planned move caused a rebalance or a second delivery, and nothing was skipped.
The second run had a higher scheduling priority and no build, and the simulator left its cores in the last phases. Its longest pause in a planned move was 941 ms, except for sarama 1.22, so the limit has little margin.
