# Transactions in ranges, and who hides aborted records

## The problem

Exactly-once jobs need `read_committed`, and a range has no single log on one broker: its segments have different replicas, and any replica, follower or gateway serves reads.
Kafka's design sends each consumer the aborted batches with a list of aborts, and lets the client filter.

## Who filters

| Option | Assessment |
|---|---|
| The client, from a list in each response (the first plan; not built) | Each library has its own rule. librdkafka and franz-go remove one entry per marker, so a duplicate entry hides committed records. KafkaJS starts one abort per record and can leak, so it needs broker filtering anyway. Native consumers of 0.3 cannot filter, and gateways would have to forward the lists. |
| The serving replica, for every client (chosen) | One filter for Fetch, gateways, native consumers and compaction. An aborted batch shrinks to 86 bytes. A response without aborted batches is passed by reference as before; one with them is copied once. |

Native consumers catch up by reading sealed segments directly from any replica, which knows no outcomes. They could have been given the aborts in `ListSegments`, but 0.3 would then
deliver aborted records. So a direct read stops at a transactional batch, and the subscription serves such offsets. The price is that this catch-up passes through the leader or a follower, as Kafka's Fetch does.

## Where the table lives

It is a nullable field of `ProducerTable`. Checkpoints, scans, tail copies and the shard rebuild already carry that object to the right offset, so each needed one line.
A seal does not undo uncommitted batches in the table. Each transaction links to its predecessor until its marker has committed, and the snapshot walks back. The next segment always restores
the table from the shard's reply, so a lost marker simply reappears as an open entry.

A follower learns the commit offset only while it has readers. Keeping its ended transactions until then would grow with the segment, so it folds them into one lower bound.

## What failed

- A cached listing of a segment counted as complete if its sealed end *equalled* the last abort's marker. That marker is the first batch of the next segment, so the listing lacked it, and readers got
  two aborted records. The test that seals after each step found it at step 9 of 11.
- A read from another replica can return batches beyond the serving replica's commit offset, whose transactions it does not know. Review found that; such reads are now cut at that offset.
- The first test of a lost outcome notice sent the next batch on a new connection, and passed with the waiting rule removed. The mutation test showed that, and the test now keeps its connection.
- The model's mutation "a late batch joins the open transaction" is equivalent for version 2 records, because the producer's epoch also refuses them. Its test lets the producer's state expire first.

## The offset of `BEGIN`

A version 1 batch names no transaction, so AddPartitionsToTxn first wrote a control batch `BEGIN` with the number. Three cases of librdkafka's suite compute offsets by counting records and markers, and failed
by that offset. It also caused most of the rules for damage and shard recovery, since a range that had lost a `BEGIN` had to guess a number.

| Option | Assessment |
|---|---|
| A `BEGIN` without an offset | Followers acknowledge, quorums commit and recoveries compare replicas by their end offsets. An entry that advances none could be confirmed on no follower, and lost by a seal. |
| The number in the 9 unused attribute bits | Too few. A range can be down for any number of the producer's transactions. |
| The number in the stored producer id and epoch, as in version 2 (chosen) | Every stored batch is then self-describing. The client's epoch need not be stored: a stored number from that epoch on can only be the same producer's. |
| Finding the number by a register read per Produce request | Simplest, but librdkafka sends one request per partition, and each would occupy three shards. |
| Finding it in the leader's memory (chosen) | One read per producer and segment. AddPartitionsToTxn raises the number, and confirms the leadership with a round trip instead of an fsync. |

We had rejected the removal because a late batch could join a transaction that never added its range, and because the batch had no room for the number. The register now lists the added ranges, in the write that it made anyway.
Our first plan let AddPartitionsToTxn *set* the number, which would save the read. The model shows why not: after a seal, a late copy of the previous addition gives the next batch an ended number.

The change deleted `number_is_minimum`, `precedes_gap`, `max_begun_number` and the search for ambiguous outcomes. It has these costs:

- Each version 1 batch is copied and checksummed once more on its leader.
- After an unclean seal that loses a version 1 commit marker, the records before it are hidden if the producer's next transaction follows, as in version 2.
- Beyond 1,024 ranges in one transaction, a late batch can join it in a range that it has not added. That needs a client that gives up a batch without a new epoch, as KafkaJS does.

| Check | Result |
|---|---|
| The model of version 1, with reads, seals and late additions | 1.6 million states without a violation; each of its 8 mutations has one |
| `RandomTransactionTest` | 80 runs, half with splits, and 100 with three epochs per producer id, so that the stored producer id changes constantly |
| `bin/fault-suite --clients transactions --brokers 6`, 27 rounds of all 17 faults | 3,705 commits, 2,522 aborts, no violation. An earlier run ended in round 5, because the launcher restarted a broker that was still exiting. |
| librdkafka's tests 0098, 0103 and 0129 | All pass. Its test runner aborts in `free` at its own exit, after it has reported that. |

The speed of version 1 is unchanged within about 10%, and no idle host has measured it. Two clusters and librdkafka 2.0.2 shared three cores at a load average above 100, and single transactions alternated between them.
Separate clusters in turn showed nothing, because the rate fell from 47 to 14 transactions a second as the host's load rose.

| Transaction over 4 partitions | p50 with `BEGIN`, ms | p50 without, ms |
|---|---|---|
| 4 records of 100 bytes | 76, 71, 72 | 81, 79, 71 |
| 400 records of 10,000 bytes | 99, 98, 97 | 102, 105, 92 |

A later review found that a number outlived a transaction that had added the range without writing it. A batch without an addition then got that number and its outcome, even 20 s later, so an aborted record was visible.
No tested client omits the addition. Such a number now expires after 1 s. Only a read per transaction and range would close that window, and a notice would shorten it for one more message per transaction and leader.

Four mutations survived at first. One test sent the outcome notice that it was meant to lose, and three rules had gained a second guard or another symptom.

## Measurements

Three brokers and the clients shared four cores of a busy host, so differences of a few percent are noise.

**Traffic without transactions** gains a test of the attributes and a null check per batch and read. `seglog bench --workload teams -w teams=6 --rate 30000 --warmup 25s --duration 20s`
alternated `1f78a45b` and its parent. The medians differ by 1.1% and the means by -1.8%, but the runs spread by 10%, so this does not resolve 2%.

| Broker CPU per record | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 78.2 µs | 79.2 µs | 82.1 µs |
| After | 73.4 µs | 80.1 µs | 81.7 µs |

A profile does. Three brokers served `teams` with 3 teams at 30,000 records/s, and JFR took 7,942 samples of their Java code. 114 of them, **1.4%**, were in a transaction's or register's method, or in a line that
`git blame` gives to a commit about transactions. That is an upper bound: 54 were in a check of every batch that such a commit had only moved, and the total omits the kernel's time.

**Reads** of one range with 300,000 records of 1,000 bytes, in segments of 64 MiB and transactions of 150 records. The topics were read in this order, so the later ones had warmer brokers.
Every count was exact, and no reader got an aborted record.

| Topic | Java 4.4, `read_committed`, 4 runs | `seglog consume`, with its start, 3 runs | The same of release 0.3 |
|---|---|---|---|
| No transactions | 1.89, 1.17, 0.85, 0.76 s | 2.1 to 2.4 s | 2.1 to 2.2 s |
| All committed | 1.17, 0.90, 0.91, 0.90 s | 1.7 to 2.0 s | 1.6 to 1.7 s |
| Every fifth aborted, which needs scans | 1.45, 0.88, 0.89, 0.90 s | 1.5 to 1.6 s | 1.4 to 1.5 s |

## Independent check

A model that had not written the code read it, and added `TransactionHistory` with a simulated and a real workload.

| Bug | Found by | Cause and fix |
|---|---|---|
| In a range with rare appends or trims, a transaction held the readers for several times its timeout. | 3 of the first 466 seeds, as a late last stable offset | An idle range restores its table when it opens a segment, and the age in a seal does not advance, so only the active time counted. The leader now keeps the older age. The first guess, a restart of the timeout after a power loss, was wrong: a trace of the ages showed 20 s turn into 4 s. The second, that any read of the shard resets it, gave a test that passed without the fix, which its mutation showed. |
| After an unclean seal, readers got aborted records whose marker was lost. | Review | A scan took a transaction without a marker for one that continues. Empty batches now mark the transactions that are open there. |
| After an unclean seal, a version 1 transaction without its `BEGIN` got the outcome of an earlier one. | Review | Its batches name no number. Those that follow a gap and have no marker are now hidden. |
| After a shard's recovery, a native consumer stalled at the marker that ends a compacted segment. | Review | The rebuild skipped that segment and left the range without a table, so neither a subscription nor a direct read served the marker. |

Asking the register for the outcomes in doubt would hide fewer committed records. It was not built, because a version 1 batch without its `BEGIN` cannot be told from a version 2 batch, and would ask for the wrong number.

Two stalls were not the broker's. With five brokers, the unclean-seal test wipes a majority of two shards, which stops the id's register. The first simulated client reconnected after every error, so it never repeated a batch on the connection that had asked for that.

| Check | Result |
|---|---|
| `RandomTransactionTest` | 466 seeds before the fix of the age and 378 after it with the reconnecting client, and 126 with the corrected one; no wrong answer |
| `bin/fault-suite` with transactions, 6 and 9 brokers, 44 rounds of all 17 faults | 4,519 commits, 3,039 aborts, no violation. A further run ended before its first fault, at a native search that timed out while the host had a load of 115 on 32 cores. Once, a librdkafka producer took 30 s to continue beside a paused broker. |
| The simulated workload across the recovery of one of three shards, 7 seeds | No record was wrong. Two seeds lost group offsets of that shard's topics, as a recovery with data loss may. |
| 200 committed records among 60,180 aborted ones, with 10 MB of those at the start and at the end, with and without compaction | `seglog consume` of 0.3 and 0.4, kcat and KafkaJS got exactly the 200, and reached the end. With `read_uncommitted`, kcat and KafkaJS got all of the uncompacted topic. |

Not checked: a segment that is unreadable during a shard's recovery and returns; and hash collisions and epoch rollover under faults.
A rebuild that scanned a version 1 transaction without its `BEGIN` did give a wrong answer; [shard-backup.md](shard-backup.md) has the fix.
