# Faults on real processes

The simulator replaces sockets, files, threads and Kafka's clients, so it cannot find their bugs. The fault suite runs the same
workload drivers and history checker against real brokers; a six-method interface, `ClusterAccess`, is all that the drivers needed.

## Partitions

| Option | Assessment |
|---|---|
| Firewall rules | Need root and change the host. Not tried. |
| A network namespace per broker | Real packet loss, but needs user namespaces and a launcher that enters them. Not built. |
| A relay in the suite | Chosen. `Hello` names the sending broker, and gossip's source port does for UDP. It accepts connections for a dead broker, so runs without partitions bypass it, and test refused connections instead. |

## Bugs

| Symptom | Cause | Change |
|---|---|---|
| A Kafka consumer skipped from offset 765 to 1,366, once, during overlapping restarts. | Inferred from the code, not reproduced with the client: a fetch session accepted a switch between topic ids and names, so one partition had two entries, one with an old offset. | The switch gets `FETCH_SESSION_TOPIC_ID_ERROR`, which restarts the session. No gap since. |
| A Kafka producer made no progress for 60 s while a rack was partitioned. | An isolated broker listed only the brokers that it saw alive, so the client forgot the majority. | A broker that sees half of the members dead lists all, and closes the connection if it can serve no named topic. 52 partitions afterwards: longest wait 6 s. |
| A busy cluster was reported degraded for 2 minutes after a restart, with 16 segments under-replicated. | A seal waits for two replicas, so some third copy is nearly always outstanding. Lighter runs showed 1 to 7 for up to 59 s. | Those count as a problem only 10 s after the seal. |
| Repair of a wiped disk took 10, 11, 18, 47 and then over 120 s as small segments accumulated, on an overloaded host. | Four copies at a time, each one round trip. | 32 at a time for segments up to 32 KiB. Simulated at a 100 ms round trip, 1,500 segments now take under 10 s, and did not before. |
| `broker decommission` failed with `UNKNOWN_BROKER` after doing its work. | Presumably a retry after the last reply was lost. | That answer is a success once the command has seen progress. No test of its own. |
| Appends waited up to 7 s when a leader was isolated from the brokers but not from its clients. | Having lost both followers, it queued the clients' retries behind a seal that could not reach the shard. | It refuses them until the seal applies, so they look the range up. Simulated: 3.5 s to 1.6 s. |
| `topic describe` did not show unclean seals. | Found while writing the guarantees. | State `SEALED_UNCLEAN`. |

Three known defects were fixed, each with a test. `Producer.send` blocked a thread on an unavailable topic for the whole delivery
timeout. Refusing at the existing one-second stall threshold would have failed records during a failover or plain overload, so it
refuses only after 5 s without any acknowledgement, and only if the producer has other topics. An exception on the client's loop left
record futures pending; the producer now links all pending records, since an exception can leave one in no queue (cost not
measured). An exception in a shard leader's request or timer stopped the whole broker.

## Reports that changed the suite

| Report | Finding | Change |
|---|---|---|
| Two duplicate Kafka records, each after killing all brokers | Reproduced with a 400 ms delivery timeout and client logs: after an expiry, the Java client gave a timed-out batch a new epoch and sequence 0, and three records of that partition appeared twice. The two original runs had no client logs, so their producer is unknown. | At first permitted for the short-timeout producer, which weakened the check. The broker now [refuses such a batch](kafka-producer-epochs.md), and the check is strict again. |
| Kafka acknowledgements with offset -1 | `DUPLICATE_SEQUENCE_NUMBER` for a retry older than five batches. | The record must be read instead. |
| `OutOfOrderSequenceException` | Seen on the producer whose records expire, and expiry leaves a sequence gap. | An unknown outcome, for that producer only. |
| A range, and in another run four shards, stalled for a whole data center outage | Another data center had failed seconds earlier. Replicas and voters had not yet spread again, though the cluster reported no problem. | At first the suite waited for the spread, which hid the defect. It is fixed ([datacenter-outages.md](datacenter-outages.md)), and the suite waits only for `cluster status`. |
| A final read timed out | A heap dump showed the reader advancing, with a 6 KiB buffer at a load average of 200. | The reader must advance every 2 minutes, and finish within 2 minutes or the duration of the run, whichever is longer. |

## Stalls that were examined later

**A shard did not answer for 60 s (seeds 542, 546 and 547).** These were blamed on concentrated voters, because they disappeared when the
suite began to wait for the spread. That was wrong: the same run also reserved the brokers' ports. All three logs show a restart of all
brokers, after which broker 8 was not running, and shards rightly wait for every voter after a full restart. Repeating full restarts on that
commit reproduced the stall twice in 15 runs. Both times, broker 8's HTTP port, which was in the ephemeral range, was in use. A broker binds that
port last and exits if it cannot, but the launcher had already seen its native port and reported success. Earlier brokers were still
being watched, which is why it was always the last one. The launcher now waits for the HTTP port and picks ports below the ephemeral range, and
the suite reports an exited broker during every wait.

**One range took no append for 120 s in a first data center outage, on an overloaded host.** No broker log survives, so the cause is inferred. A
leader whose connections had failed trusted only the brokers of its own data center, and put a follower there. `DatacenterOutageTest`
reproduces that placement with connection resets alone.

**Appends to a constantly recreated topic expired after 60 s.** The error named no failed attempt, so the records had just been assigned to
a new topic of that name. The producer moved unsent records to each new topic without limit, and a slow one never caught up. In
`RecreatedTopicTest`, 18 of 20 records expired that way. A record now fails with `UNKNOWN_TOPIC` if a topic that existed after its send is deleted.
Repeating the original load (16 workloads, saturated CPUs) did not reach 60 s, but showed why a producer can be that slow: one drained its backlog
from a restart at about 90 records/s, barely above its send rate, and its latency grew to 33 s over three restarts.

**In the 1,000-broker shard loss, one append to another shard's topic waited for the whole fault.** `ShardIsolationTest` pauses three voters
of a shard at once. The ranges of other shards that stall are exactly those with their leader and a follower among the three. One replica
cannot know what the other two committed, so this is the price of G1, and has nothing to do with the shard. Placement could avoid pairs of
brokers that vote together, but only in large clusters and only for this particular triple failure. It was not built.

## Runs

| Code | Runs | Result |
|---|---|---|
| Before the fetch session fix | 16 clusters of 6 or 9 brokers, 4 minutes each, on 8-core machines | 9 clean; the other 7 are among the reports above |
| With that fix | 16 clusters, 135 s each | 12 clean (27 minutes), 1 cut off during its final read, and 3 reports: a duplicate, the stalled shards, the decommission |
| `b076b66`, before the suite's changes for those reports | 12 clusters on separate machines, seeds 540 to 551 | None finished. 9 stopped on port collisions, because those machines' ephemeral range overlaps the launcher's ports. So did the other 3, which showed it as a shard that did not answer for 60 s. |
| `5048ccb`, with those changes and the ports reserved | The same seeds, 160 s each | 12 clean (32 minutes) |
| `170659b` to `6401f53`, waiting only for `cluster status`, no ports reserved | 9 clusters, including seeds 542, 546 and 547 | 9 clean |
| `f2c4c2c` | 8 clusters on 8-core machines, 4 minutes each, 309 faults | 8 clean (32 minutes) |

Two Kafka tests each timed out once in a full test run. `KafkaFailoverTest` killed a broker of a five-broker cluster right after the previous
case had restarted another, and a three-voter shard then had no quorum. It now waits until a stop is safe. `JavaClientsTest` waited for
producer state to expire. The first guess, a moved leader, was wrong. Between seals, state expires only at its limit, and the test could fall
just below it, so it now keeps adding producers. Both causes are inferred from logs and code; the assertions are unchanged.

On separate machines, six brokers with default settings ran on three two-core virtual machines, one per data center, and the clients on
a fourth. In 150 s, power was cut on one, two, and twice on all three machines, dropping unsynced writes, and one data center was
partitioned twice, once from the clients too. With 4 workloads per protocol, 143,539 native appends were answered and 48,364 Kafka appends
acknowledged, without a violation. A first attempt with 16 workloads ended in the stall above, before its final read.

That run was repeated on `e276fcb`, with the second store format, 16 workloads and no warm-up: power loss on all three, one and two machines, and a 15 s
partition of a data center. 390,509 native and 62,535 Kafka appends were answered, without a violation. An attempt before it reported a 60 s wait,
because the script had failed to restart four brokers. `GracefulRestartTest` passed on 3 and on 12 real brokers.

On `005a279`, 12 clusters ran for 160 s each (seeds 8014 to 8025). On the two slowest hosts, a range whose `segment.bytes` was a few hundred bytes
fell behind: four appends expired in one run, and another waited 58 s. No answer was wrong. Such a range took one to three batches per Raft
commit, which was less than the offered rate. The workload was kept. A range that spends most of 5 s on rolls now gets one segment of up to
256 KiB. A lower limit on `segment.bytes` would have broken existing topic configurations. The same seeds on the same hosts then had no
violation on `c5e8223`, `c983d28` and `39d6889`: 32 minutes each.

Simulator seeds 9111882 and 9103139 later had appends of 2 to 3.3 s, above the 2 s of G5. Placement was the first guess, and was wrong: in the first seed
the backlog grew from the first append. With `segment.bytes` of 256 and 270, the ranges took about 200 bytes per roll of 10 to 20 ms. The 5 s window is
longer than the bound, and never ended, because `replication.leader.range.bytes` (13 and 20 KB) moved the range to a leader with a new window every 1 to 2 s.
A queue that stays non-empty for 1 s now also enlarges the segment, and the handover by size waits for that. Shortening the window instead (not built)
would also override `segment.bytes` for a producer that has no backlog.

## Named tests

`simulation.guarantees` drives whole brokers through repair, damage, deletion, failing disks, overload and rolling restarts. Two of its
first expectations were wrong. A flood of producers reaches 4.35 MB of uncommitted data with a 256 KiB buffer, not the guessed 1 MiB:
each connection delivers a frame before it is paused, and refusals start at half of the buffer plus 4 MiB. The test now requires that
limit for both 200 and 600 producers. And filling a vacant third replica is not a replacement, so rolling restarts require none at all.

Two earlier test edits were reviewed. The gossip starvation test dropped, for 300 ms pauses, only its check that suspicions occurred;
its safety assertion is intact. The placement test's tolerance of 0.5 for two layouts covers a real imbalance, with follower shares
from 0.57 to 1.32 of the mean. That affects balance, and no guarantee.
