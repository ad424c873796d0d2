# Runs of the teams workload on many hosts

[docs/scale.md](../docs/operating/scale.md) has the last series. This file has the runs that led to it, and what they leave open. That series ran on cbcbdf5e for 6 and 48 hosts, and on 528edc73 for 1,000 brokers.
The overload runs are in [failures-at-scale.md](failures-at-scale.md). [move-cost.md](move-cost.md) shows that the suspicion of shedding below was wrong.

## The last series

**Per-host percentiles hid the result.** The median team had a p99 of 23 ms at 10,000 records/s on 48 hosts, and all records together 26 to 31. `seglog bench --merge` now adds the histograms.

**Steal time is concentrated.** Its mean of 0.2 to 0.3 cores was one host in six that lost 1 to 2 cores, and each multi-second backlog on 6 hosts coincided with it. A 6 s probe before the series
removed the worst tenth of the broker hosts, but steal moves within minutes, so that helped little. The 6-host cluster got the hosts with the highest ids in each site, and its clients lost up to 1.3 cores.

| Experiment, one run each | p50; p99 in ms at 10,000, 20,000 and 30,000 records/s | Verdict |
|---|---|---|
| 6 hosts, e18e98a0 | 10; 24, 13; 31, 16; 177 | |
| ZGC on brokers and clients | 11; 157, 13; 110, 21; 162 | Steal time was three times higher, so nothing is shown. |
| 18 hosts, 7cf11ef5 | 8; 21, 10; 32, 17; 132 | Teams were still gathering after 37 s, with 900 rolls per broker. They now start on two leaders. |
| The same with two loops | 10; 24, 12; 34, 19; 260 | No gain |
| The same with commits 1 ms and frames 0.2 ms apart | 8; 43, 11; 39, 18; 479 | No gain |

Starting on two leaders costs some latency once settled: teams that had gathered on one had a p50 of 8 ms at 10,000 records/s on 18 hosts, against 10 to 11 now on 48. The hosts differed too.

**Unexplained:**

- Three topics of one range per team, with two producers, had a p99 of 340 ms on 6 hosts and 414 ms on 48 at 30,000 records/s, with stalls of 2 to 3.6 s. Release 0.1 held a similar load at 21 ms on other hosts. Three
  unequal ranges cannot be spread evenly over a team's two leaders, so this may be a regression of placement.
- Without readers, 6 hosts had 16 and 70 ms at 30,000, which is no better than with them, although that had halved the commit time on three hosts.
- Kafka's client stalled for 4.8 s after 1 of 6 brokers was killed, and for 1.0 s on 48. It also costs 6 brokers more than 48 (1.2 against 0.9 cores at 20,000).
- A cold start at 30,000 leaves a backlog on some hosts, and the rate that follows has a higher p50 (17 instead of 9 ms at 10,000 on 6 hosts). Shedding probably scatters teams, which do not regroup within a minute.

**1,000 brokers.** The specified 2,000 clients now start, but the first record of 1.3 million ranges took 122 s, while one host was lost and brokers were declared dead 129 times in the next phase. No rate was found that meets 50 ms,
so the faults did not run at 70% of one: the baseline p99 at 15,000 records/s was 51 to 309 ms. The data center outage was run at this size for the first time, and it is the worst result. A third of all leaders fail and every other segment loses a follower,
and the recoveries continued at about 2,800 per second for two minutes on saturated hosts, although the data center had returned after 15 s. Not tried: dropping the queued recoveries of idle ranges once their leader is back, and giving the
failure detector's messages priority over them. The runs at 100,000 and 1 million records/s were to follow the decommission, and did not start.

| Commit | Check | Result |
|---|---|---|
| 528edc73 | New seeds from 30,000,000 | 19,176 passed, and about 1,000 were stopped early. Seed 30138009 made no progress; see [simulator.md](simulator.md). |
| 61a4b564, which changes only the simulated operator and the native group consumer | 3,000 new seeds from 31,000,000 | All passed. |

## The series before, on 31504fc4 and 0d4a0ec8

Only per-team percentiles exist for it. At 10,000 records/s the median team's p99 was 22 to 34 ms on 6 hosts and 21 ms on 48. At 30,000 on 48 hosts it was 109 to 222 ms, three to seven teams did not finish, and 479,000 appends
timed out in one run of three. Four of 48 brokers killed stalled appends for 1.1 s, and paused for 4.9 s. 1,000 brokers, with three clients per team, had a p99 of 148 ms at 50,000 records/s and 1,565 ms at 150,000. A silent
rack stalled them for 4.8 s, a native stampede took 12.3 s, and the longest append was 3.0 s while brokers joined and 8.7 s while they left. The sections below lead up to that series.

## 48 hosts

One run each, of 11 to 15 s, on an allocation with 8-vCPU clients. Latencies are medians over the client hosts, in ms.

| Build | Records/s per broker | p50 | p99 | Highest p99 | Start |
|---|---|---|---|---|---|
| Gathering by writers, one pair, one loop, pacing | 30,000 | 14 | 56 | 216 | p99 of 4 to 16 s for 18 to over 37 s |
| The same, after a ramp from 3,000 | 10,000; 20,000; 30,000 | 9; 11; 13 | 24; 31; 47 | 46; 268; 1,253 | |
| The same with Kafka's client | 20,000 | 23 | 50 | 7,897 | |
| Plus runs of new topics on four brokers, and shedding by slow brokers (another allocation, 60 s) | 30,000 | 15 to 19 | 109 to 222 | over 11,000 | about 1 s for most teams |
| The same with `data.loops=2`; one team did not finish | 30,000 | 20 | 119 | 4,030 | |

Starting topics in runs cured the start. The last build is worse at 30,000 than the first, and three things differ: the hosts, the length, and shedding. In its first run, two brokers led 1.3 and 1.4 million
records against a mean of 2.3 million, and teams with a p99 of 30 ms had bursts of 4 to 7 s, with no recovery or failed link. Shedding from a saturated loop is the suspect. It was not isolated.

Locality has a cost that the median hides: one slow host now decides the latency of a whole team, which is 2% of all records.

## 1,000 brokers

| Attempt | Result |
|---|---|
| 120 brokers, topics spread at creation, 200 records/s each | Hosts saturated, p99 2 to 5 s. Every client was connected to every broker, and balancing made 120,000 rolls. |
| Runs of topics; 2,000 clients with the same three bootstrap brokers | The three ran out of heap, because waiting lookups had a limit only per topic. Brokers coalesced 80,000 lookups each. Client hosts ran out of file descriptors. |
| A limit on waiting lookups; 64 retries at a time per client, with one fallback broker; more bootstrap brokers | Client hosts still ran out of descriptors. Some idle ranges had been moved to random brokers. |
| The same with 3 clients per team, at 100,000 records/s | p50 54 to 86 ms, p99 0.6 to 1.6 s, and 4,000 to 17,000 rolls per second. Rack loss stalled for 20 s; the stampedes took 15 s (native) and 44 s (Kafka). At 300,000, p99 was 5 s and a broker ran out of heap. |
| Quiet ranges are not gathered; 50,000 records/s | The series above |

Release 0.1 had a p99 of 27 ms at 20,000 and 655 ms at 100,000 records/s ([scale-release-0.1.md](scale-release-0.1.md)), with fewer clients and another workload, and its rack loss stalled for 2.3 s. **Nothing here shows a
gain at this size.** A team of 13,000 ranges starts on 44 leaders, most of its ranges are nearly idle, and a roll costs about 100 appends. Next to try: runs as long as a team's creations, so that little needs gathering; keeping a
moved idle range within its group; and a budget of rolls per second that follows the append rate. Data center loss was not run, and Kafka's stampede only in the fourth attempt.

## Wrong guesses

- **That one limit on a broker's waiting lookups is harmless.** A dead shard's lookups filled it, and other topics waited for 8 to 15 s in 1 of 1,000 seeds. Each shard now has a minimum of its own.
- **That the client's limit on retries caused those failures.** The failing seeds passed without it, but only because any change shifts a seed's trace: new seeds failed at the same rate. The limit (b61bed1c) stayed
  removed (31504fc4), since it had not saved the run and could delay healthy topics behind a dead shard. The message of 31504fc4 repeats the wrong guess.
- **That the endurance test fits 8 GiB disks.** The default reserve stops new segments at 74%, which is where the disks stayed. [Later runs](endurance.md) on larger disks had no timeout.

## Power loss and seeds

On e10a3559, with store format 3, six brokers on separate hosts lost power in 170 s: all of them twice, two at once, and one. The fault suite had 508,000 native and 73,000 Kafka answers, and no violation.

| Commit | New seeds | Failures | Of those, wrong answers |
|---|---|---|---|
| 0d4a0ec8 | 20,000 | 31 | 1: a consumer skipped reused offsets after an unclean seal and a trim |
| 31504fc4 | 12,000, stopped early | at least 16 | 0 |
| 202985d3 | 20,400 | 11 | 0 |
| 581b2ec0 | 19,500 | 2 | 0 |

The last two are 9412325 (a broker is not ready) and 9413110 (a range takes no append). They and two failures on 202985d3 were [fixed later](unknown-directories.md). In 9311685, a broker was wiped repeatedly while partitioned, so no peer learned one of its storage ids, and a
segment stays at two copies. In 9315045, `declare-lost` was refused while both other volumes were unmounted, and a temporary directory then stays listed as a dead broker.

`dev/audit-promises --rate 10000` passed with all faults on 581b2ec0, with seeds 510 and 511, on a virtual machine's disk: 3.1 million acknowledged records, and no violation.
