# Shard splits

## Problem

A cluster kept its 16 shards for good. At 4,000 brokers each would hold about 2.5 GB, and take 12 s to decode. A study had also found that a naive split loses data: ownership was checked only at
admission, so a read that was admitted before the split would report a moved topic as unknown, and a broker deletes the replicas of an unknown topic.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The entry | A configuration entry, since the interval is already in `group_context`. Raft allows one uncommitted change, so the voters at that index are the child's, and gossip spreads the result. | A command: the interval would have two sources, and a snapshot's header would not show a pending split. |
| A voter that gets a later snapshot | The parent's snapshots carry the child's first snapshot for a while. | Starting the child empty: with two such voters of three it never has a quorum, and its only copy is on one disk. Suspending the parent's snapshots: the lagging voter may be needed for the parent's quorum. |
| When the parent lets go | Once every voter of the child has the state. | Once the child has committed an entry, which was my first design. One old disk beside one lagging voter then leaves the child without a quorum. The model has it as `RELEASE_AFTER_MAJORITY`. |
| Child ids | Parent + initial count × 2^epoch, as in linear hashing. | A counter needs a coordinator. |
| The shard map | Built from the initial shards down. A recovery that undoes a split hides the child without a further rule. | Latest value per id: intervals overlap or leave gaps while gossip is under way. |
| Listings | A request names its epoch, and the router merges the parts. A client of 0.3 gets the initial intervals. | Failing the page: each of five listers would need its own restart, and 0.3 has none. |
| The parent's leader | Continues. | A new `ShardLeader` in the same term drops unsent notices, and range leaders read again only after a new term. |
| Memory shares | By the length of the interval. | By the count of hosted shards: splitting one shard would shrink the others, and make a full one refuse topics. |

None of the rejected designs was built. The model has 8 mutations and runs in under a second.

## What the tests found

Of the first 200 simulator seeds, one hung. After a lost disk and a power loss, the automatic disk replacement replays each voter's log to see whether a segment needs that disk. The replay skips configuration
entries, so the parent still had its moved topics as they were at the split, with a segment whose copies had long been replaced. The request now names each shard's interval.

Of the next 700, two failed. A voter lost its power before it applied the split, and two of the other four were destroyed. After its restart, a vote request started an empty replica of the child, which counted as
incomplete, so `declare-lost` refused the second exclusion as the child's last chance of a quorum. That exclusion would have let the parent resume, and the voter found the child. A vote request now starts no replica while the split is expected.
The model has neither lost disks nor that guard.

With the check after the ReadIndex removed, 11 of the 24 seeds of `ShardSplitFaultTest` fail. The released client of 0.3 listed 8,000 topics 883 times during ten splits, each time with every topic once.

## Where the time goes

CPU time in ms of one voter, three warm repetitions on a shared host. Capturing, removing and decoding run on the control loop.

| Parent | Child's snapshot | Capture | Remove from parent | Encode | Decode |
|---|---|---|---|---|---|
| 1,260 topics of 13 ranges, 3.5 MB | 0.7 MB | 2 to 12 | 2 to 10 | 14 to 17 | 12 to 14 |
| 16,384 topics of one range, 14 MB | 1.5 MB | 8 to 14 | 18 to 27 | 30 to 50 | 34 to 43 |
| 9,750 ranges of 100 segments, 50 MB | 11.9 MB | 2 to 3 | 19 to 23 | 59 to 64 | 92 to 104 |

The write of the snapshot, an election and a commit follow. The bound on bytes was 48 MiB at first; the last row left too little of the 250 ms that a planned change may stall an append, so it is 32 MiB.
The capture and the decoding have since been [removed](#the-stall-at-twice-the-bound).

On a host with 60 to 90 runnable threads for 32 cores, the 16 splits of a 100-broker expansion took 170 to 365 ms until the child had a leader, which misses the target. The longest append in those seconds took
479 ms, and the longest in later seconds without a split or a joining broker 432 ms, so that run cannot separate the split from the host. A second run, with a load average of 106, had 187 to 485 ms and a longest append of 436 ms during the splits.

## The stall at twice the bound

On an idle machine, manual splits took 113 to 186 ms of an append on 3 brokers with 15,600 ranges per shard, and 272 to 391 ms on 12 with 31,200. I expected the decoding to explain that. The collector's log showed
a second cause: these brokers have 128 MiB of heap with 65 to 75 MiB live, and six full collections fell within the four splits of one run. An append waits for a lookup in the child, and so for both.

The worker now builds the child's state from the topics that the parent has released, encodes it without a further copy, and hands both to the new replica. The loop neither copies nor decodes.
Ranges refer to their shard's storage table, so the worker copies each once. One traced split of 31,200 ranges, on a busy host:

| Step | ms |
|---|---|
| The entry commits, and each voter applies it | 4 to 28 |
| The loop releases the topics | 11 to 23 |
| The worker builds; encodes | 6 to 21; 32 to 49 |
| From the last voter's encoding, the snapshot's write and the election | 22 |
| In all | 126 |

Three alternating runs of `bin/scenario splits` on 12 brokers, on the idle machine:

| | bc277bb8 | aef0b607 |
|---|---|---|
| Append p99, ms | 117, 150, 163 | 65, 113, 87 |
| Longest append, ms | 465, 391, 291 | 395, 274, 252 |
| Longest split command, ms | 196, 218, 176 | **409**, 240, 135 |
| Longest full collection, ms | 220, 212, 267 | 252, 233, 211 |

The p99 fell, but the longest appends of the two builds overlap, and **the target is still missed**. Each of the new build's five splits with an append above 250 ms had a full collection of 174 to 252 ms within 0.4 s;
the worst had two. The two fastest splits, at 70 and 91 ms, had none. Appends of 286 and 317 ms also occurred before any split. So the rest belongs to the small node's serial collector, which this change does not touch.

Within the bounds, the 48 automatic splits of three expansions to 100 brokers had no append above 100 ms.

## Independent check

A second model read the change and each user of a shard's id, term or interval. It found no loss of records, topics or offsets, and two wrong results:

| Found | Cause | Fix |
|---|---|---|
| A topic with 600 groups refused the next one, after its shard had split five times by itself | The bound counted offsets, but the check of the halves counted only ranges and segments. Each split halved the limit for the offsets, from 512 to 16 KiB, and left them in one half. | The halves are compared in the quantity that exceeds its bound, and a split waits if it would take the larger half above its limit for offsets. |
| A deleted group's successor started at the first record, despite `latest` | One entry of a listing stands for all reset markers of a shard, and its deletion reached one half. | The deletion lists again until no marker remains. |

Shares that follow each half's size were not built. They would remove the wait, but a shard that is alone on its brokers would then need another rule to gain capacity.

| Checked | Result |
|---|---|
| 16 splits on 4 real brokers. Within 30 ms of 12 of them, the leader, a follower, both or all brokers were killed, or one was paused. | Two transactional Java copiers with a pattern, one transaction in six aborted: each of 37,056 records once. librdkafka groups of both protocols: no offset went back. 1,571 listings were complete, 6 named an unavailable shard, and 5 failed. |
| Data of 0.3, with 52,000 ranges in one shard | It became four shards, with every topic, offset and record. |
| 150 simulator seeds with one to three splits: a power loss of all brokers during the last, also twice or with a wiped disk, and a disk from before all splits | No violation |
| Seed 71533 at `916adb36`: a split 90 ms after a voter's journal failed, and then a wiped voter | The parent would have survived. The cause was the empty replica that a vote request started; with only `8851a408` added, the seed passes. A split cannot exclude a voter that has just failed, so it gets no further wait. |
| The usage's check of the epoch | Its test passed without it, because the digest of the active segments causes a retry. It now also runs without active segments, and then fails without the check. |

Not checked: splits with security enabled, and transactions and groups in `bin/simulate`.
