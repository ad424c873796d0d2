# The simulator

The guarantees concern rare orders of crashes, partitions and disk faults. Tests on real processes reach few such orders, and cannot
repeat one. The simulator runs the production brokers and clients in virtual time instead. `docs/simulation.md` describes its use.

## Decisions

**A worker task is atomic.** Three models were considered, and only the last was built.

| Model | Verdict |
|---|---|
| A real thread per worker, which hands control back at each disk call | Most faithful, but two context switches per disk call, and thousands of threads in a large cluster. |
| Run the task at once, stamp each disk call with a future time, and undo later calls at a crash | The task's effects on shared memory cannot be undone, so it could report false violations. |
| Run the task at a random instant of its latency, and release its results at the end | Chosen. A crash inside a task is a countdown of disk modifications that unwinds the task. A hang can only occur between tasks. |

**Unsynced data is a list of changes per file and directory tree**, of which a power loss keeps a random subset. Blocks are immutable
and shared, so a snapshot for a rollback copies only references.

**The history checker works online.** A log of timestamped events would take about twice the memory. A record's slot first holds the
range's committed end at the time of sending, and later its position. That suffices for the real-time order check, at about 17 bytes
per record (calculated).

**Linearizability has its own checker**, of under 200 lines. A general search is exponential in the operations with an unknown
outcome, which never end. Here they are interchangeable, so a configuration only counts how many have taken effect.

**Each seed draws a subset of the fault types**, because frequent restarts hide stuck states. A rollback next to a stale minority takes
four steps in order, so it also has a scripted scenario. Aiming faults at brokers whose rare counters just moved was added together
with faults during initialization and with searches by time. Failures then rose from none in about 1,000 seeds to 10 in 465. The three
changes were not measured separately, but 4 of the 10 were searches by time.

**Planted bugs are source patches**, so production code has no switches. Only a wrong answer to a client counts, since a production
assertion that fires proves nothing about the checker. All 7 are found within 84 seeds. Skipping the fence is the hardest: on an
earlier commit it took 186 seeds.

## Cost

A seed takes about 1 s of CPU on a machine that other jobs saturate. The profile is flat: the event queue has 11%, and no other class
more than 3%. No optimization was tried. Two JVMs gave the same combined trace hash for 60 seeds.

## Bugs found in the product

None was a wrong answer or a lost record. The seeds no longer reproduce them, because the code has changed.

| Symptom | Cause | Fix |
|---|---|---|
| A shard replica stopped with "term has a second leader" | Refusing a pre-vote can start the member's own. When that led to an election, the member kept its old leader in the new term, and rejected the real winner. | Forget the leader when the term changes. |
| A shard waited forever for a wiped voter | The voter's storage id was in no saved member table when all brokers lost power. After the wipe, nobody could declare it lost. | A storage id that only a Raft configuration or segment names is presented to its broker, which declares it lost. |
| A decommissioned broker returned as an unreachable member | The reply preceded the write of the exclusion, and the power failed. `declare-lost` had the same gap. | Reply after the write. |
| A shard never elected a leader again | A voter with a damaged journal answered vote requests only for shards in its shard map. Only leaders publish the map, and it had never been saved. | A request from a log beyond the initial entry also starts the replica. |
| A shard waited for a destroyed voter, although `declare-lost` had ended | All brokers lost power 1.1 s after their first start, before the second save of the member table. Inferred from the fault log: no table knew the voter. | Small tables are saved at the next gossip tick (150 ms, from 1.2 s). This narrows the window, and does not close it. |
| A range needed an unclean seal | A rolled-back broker acted on old hints, and a segment opened on two brokers that had been decommissioned. Nothing waited for gossip to catch up. | A shard leader opens no segment before it has merged the cluster's state, or on a decommissioning broker. |
| Searches by time stalled for as long as one disk hung | A local read had no timeout, and each retry chose the same replica first. | Time out local reads, and try a replica that timed out last. |
| A deleted segment was never reclaimed | Its retry backoff had outgrown the audit interval. Each audit cancelled the timer, and ran the check in a burst that overflowed the router's queue. | An audit resets the backoff. |
| A segment never got its third copy | A wiped broker opened it for a client before it had joined, and was wiped again. No member table ever had that storage id, so nobody declared it lost. | A broker opens or takes over no segment before it has joined. |
| A shard lost its quorum for good | It removed two decommissioning voters, and added a wiped broker again, before it removed that broker's lost identity. A second wipe made two of four voters lost. | A lost voter is removed first. |
| A catch-up reader with a small buffer advanced by one record per round trip | A read returns up to 4 KiB more than its interval. The surplus was delivered, but its offsets were still requested, one interval at a time. | Requests continue from the last delivered offset. The limit on a reader's total time finds this; it had been relaxed after a reader with the same symptom missed it. |
| Offset queries took 3.1 to 3.6 s when a broker left (seed 112969) | After 0.6 s of silence, the client retried its lookup on a random known address, which belonged to a broker decommissioned 37 s earlier. Just after a timeout, a new connection gets 3 s, for the sake of busy survivors. | After a timeout, requests use only connections that have answered, and another connection opens every 250 ms until one does. `DepartedBrokerTest` had 4 late lookups of 60 before. Forgetting departed brokers would not help with two brokers of one failed rack. |

One limit remains. An exclusion is acknowledged when one broker has stored it, and it names the disk that this broker knows. If either
disk is replaced before gossip has spread the news, the operator must repeat the command; `cluster status` shows that. That symptom appeared in 5
of 1,420 seeds (3 were traced), and the simulated operator now repeats it.

## Mistakes in the simulator

- It demanded a definite outcome from an append that raced with a delete. An unknown outcome is correct there.
- It destroyed a second broker's disk in a later round before repair existed, which looked like data loss. A round now ends only when
  every segment has three verified copies.
- A final reader that retention overtook gave up, and the unread rest counted as lost. It now restarts at the earliest offset.
- The disk reserve (1 MiB) was smaller than the files that a broker opens at startup. It is now 8 MiB.
- A drain request that a partition had delayed arrived after the activation. The operator now activates the broker again.
- A reader that advanced steadily at 95 records/s missed a 2 minute limit for the whole read, and the limit was relaxed. That hid a
  product bug, listed above. The limit is back, and readers must also advance every 30 s.

## Runs

| Code | Seeds | Result |
|---|---|---|
| With all fixes above but the last | About 6,190 | 2 failures: the unreclaimed segment and the slow reader |
| The same, with the reader stall check | The first 2,000 | No failure |
| `59031e2` | 20,000 | 1 failure, seed 120836. A follower rejected a batch because a repair had already written it: a delayed frame of the old leader opened the replica while the copy was queued. The copier now releases the replica first, and that seed passes with only this change. |
| `b076b66` | 20,000, from 103500 | No wrong answer. 1 failure, seed 112969: six offset queries took 3.1 to 3.6 s while a broker left, above the scenario's bound. See the last product bug above. |
| Six commits from `170659b` to `e276fcb`, with data center outages and the restored limit for readers | 15,600 | No wrong answer. 5 failures: the broker that had not joined, and four in [datacenter-outages.md](datacenter-outages.md). All 7 planted bugs were found on `0b99134`. |
| `f2c4c2c` | 20,000 | No wrong answer. 4 failures: the lost voter, and three in that file. |
| `3d59230` | The same 20,000 | No wrong answer. 2 failures. In seed 1446040, an append waited 3 s for a new connection to a departed broker; that allowance now needs the broker's control link to be up, and the seed passes. In seed 1439351, a broker was decommissioned 40 ms after it returned with an empty disk. The command knew only the old, lost disk and succeeded at once, so the machine was turned off with an active segment. The command now calls the last address of a lost broker first, and the seed passes with that change alone. |
| `005a279` | 20,020, from 1430000 | No wrong answer, and all 7 planted bugs found. 1 failure, seed 1439738: ten decommissions ended together, and one removed broker stayed listed. Its exclusion had presumably been stored only on the other leaving brokers. Exclusions now go to active brokers first. |
| `c5e8223` | 20,000, from 1430000 | No wrong answer. 2 failures. In seed 1445883, a disk was wiped 0.2 s after it registered, its successor's registration overwrote that record, and a broker that had been down gossiped it later. The successor is now told about it. In seed 1430856, a joining broker retried four departed brokers without end; the previous fix had made that choice deterministic, so it was shuffled. |
| `c983d28` | The same | No wrong answer. Seed 1430856 failed again: shuffling was the wrong fix, because the table of a broker that has not joined can hold only departed members. Every second attempt now goes to the seeds. |
| `39d6889` | The same | No failure. Of the three membership tests added for these fixes, only the one for the seeds fails on `005a279`; the other two fixes were checked by replaying their seeds. |
| `39d6889` | 20,000 new seeds, from 3000000 | No wrong answer. 1 failure: in seed 3010150, a lookup during a data center outage succeeded only after 11.3 s, because [a health report was too early](datacenter-outages.md#a-health-report-that-was-too-early). |

## Sweeps for release 0.2

Over 100,000 new seeds from 10,000,000 ran on successive commits. None gave a wrong answer, apart from the checker's own bound on retention, which did not know gaps. These made no progress or were too slow:

| Seeds | Cause | Test |
|---|---|---|
| 10428756 | Scans skipped the empty segment of an unclean seal, so it was never repaired. | `UncleanSealTest` |
| 10421161, 14851430, 20822605 | With tiny segments, rolls limited a range's rate. Each handover by size restarted the measurement, and one enlarged segment per second was too little. The first fix looked only at the leader's queue, and missed a backlog that waits in the producer. | `RollTest` |
| 12420638 | An isolated compactor put all three replicas in its own data center. | `DatacenterOutageTest` |
| 14840493, 15452519, 21441445 | See [unknown-directories.md](unknown-directories.md). | |
| 30138009 | The record of a mount point spread after `declare-lost` had excluded its volume. See [K7](bugs/k07-declare-lost-misses-mount-point.md). | `UnmountedVolumeTest` |
