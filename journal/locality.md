# Placement for locality

[move-cost.md](move-cost.md) has the later changes to runs, gathering and shedding.

## Problem

On separate hosts, a record became dearer with every added broker. With the `teams` workload at 10,000 records/s per broker, the acknowledgement p99
was 34 ms on 6 hosts and 3,965 ms on 48. Every topic was spread over all brokers and every leader over 24 followers, so the same traffic was cut into ever more
links, until each record paid for its own packets on every hop.

An experiment that read the team from the topic name and placed teams by their index separated the causes (48 hosts, 10,000 records/s each, one run per row):

| Change | p99 in ms | Packets per record | Sockets per host |
|---|---|---|---|
| None | 3,965 | 4.6 | 2,850 |
| Frames sent in fixed rounds of 3 ms | 3,637 | 4.6 | 2,900 |
| Each topic on one broker and loop | 1,876 | 4.7 | 2,440 |
| One follower pair per leader | 271 | 3.8 | 2,660 |
| Each team on 4 brokers | 128 | 4.4 | 890 |
| Each team on 4 brokers, and one pair | 33 | 2.9 | 860 |

Waiting does not fill a frame on a link that carries one record per round, and a topic is too small a unit, because a producer writes a hundred of them.
Client links and follower links each had to become few. The experiment was not a design: it needed known names, equal teams and no balancing.

The figures below are from `bin/simulate locality`, one seed each, unless they name hosts. The simulator has no CPU or bandwidth limit, so it shows counts and
balance, not saturation. Loads are relative to the mean.

## Recognizing a team

24 brokers, 1,000 records/s each. The name designs are in the commit "Try placement by name prefix and several follower pairs", and left in
"Remove placement by name prefix and several follower pairs".

| Design | Leaders per team, first 2 s | After 12 s | Busiest leader, first 2 s | After 12 s | Led in the producers' data center |
|---|---|---|---|---|---|
| Name prefix hashed to 4 brokers | 4 | 4.1 | 1.77 | 1.26 | 31% |
| The same, with gathering by writers | 4 | 3.6 | 1.77 | 1.14 | 31% |
| Name prefix hashed to 12 brokers, with gathering | 12 | 1.3 | 1.45 | 1.21 | 89% |
| Gathering by writers alone | 24 | 1.3 | 1.07 | 1.00 | 100% |
| **Runs by creating connection, with gathering** | 4 | 1.1 (after 8 s) | 1.05 | 1.04 | 100% |

Names lost twice: hashing gives some brokers several teams, and random names give no signal at all.

**Writers.** The min-hash of a range's writers is equal on all brokers without any message, and costs a few comparisons per batch. Connected components of
writers and ranges were rejected by reasoning, because one topic that all teams write joins everything. They are used only to label quiet ranges, from
ranges whose few writers recur. A coordinator per label then merges fragments. Hashing the label to a home was rejected: it has the same imbalance as
names, and a restarted producer would move the team.

**Gathering alone was not enough.** It converged in 5 s in the simulator, and in about 10 s on 6 hosts. On 48 hosts at 30,000 records/s each, the scattered start
saturated the network, the moves waited in the same queues, and it took 18 to over 37 s with a p99 of seconds. On 120 small brokers, the connections alone
saturated the hosts. So the topics that one connection creates start in runs of 1,200 ranges on 4 brokers. A sequencer deals the runs out in turn, which removes
the imbalance of hashing. One broker per run would need no later moves, but would start a team with 10 times the load on one broker.
Runs first applied from 9 brokers, where a single workload that needed all of them started at a load of 3.1 and was still being balanced 40 s later. They now apply
from 13; a larger cluster with only one run still pays that cost.

## Follower pairs

24 brokers, teams gathered. A rack (4 brokers, half of one data center) then goes silent.

| Pairs per leader | Follower links per broker | Replica sets | Frames per record | Longest append in the 4 s after the loss | Busiest leader 10 s later |
|---|---|---|---|---|---|
| **1** | 2 | 24 | 6.9 | 1,243 ms | 1.80 |
| 2 | 4 | 48 | 7.5 | 2,165 ms | 1.53 |
| 4 | 8 | 80 | 7.9 | 2,240 ms | 1.24 |

More pairs spread a recovery better, and cost frames all the time. The 1.80 was measured before two balancing faults below were fixed. With scattered teams and
all pairs, the longest append was 1,365 ms. A later run of 12 brokers at 600 records/s, 6 s after gathering, had one of 3,478 ms, which was not explained.
Many routes were still stale in all these runs, because a producer learns of a move at its next write to the range.

The pair index is the hour plus the loop index. For each index the pairs form a permutation, so every broker follows exactly two leaders if the data centers are
equal, and 12 indexes give 24 followers (`RingPlacementTest`). Replacing the whole pair of a failed follower made write load range from 0.52 to 2.3; replacing
only that follower gave 0.64 to 1.8, where 1.67 is unavoidable.

## Data loops

The hash from range to loop is unchanged. A range's store is fixed before its writers are known, and released clients compute the hash. What can change is the
count: on 6 hosts with 4 cores at 30,000 records/s each, one loop gave a p99 of 68 ms on 1.03 cores, and two gave 86 ms on 1.22. The default is now one per 4 cores.

## What failed

| Attempt | Result |
|---|---|
| Producer ids as writers | Nothing gathered: the native producer has one id per range. Clients now send a key. |
| Admitting load only into spare capacity | By reasoning, nothing can move when every broker is full of other groups' fragments. A broker now counts on those leaving. |
| Always counting on that | Fragments that found no receiver stayed, and skewed teams kept a broker at 1.5 to 1.8. It now applies only while most of a broker's load is scattered. |
| Planning at the first reports | Receivers took parts of several groups: 5.2 leaders per team. A plan now waits until the reports stop growing. |
| Merging fragments with a rate near 0 | Busy ranges that balancing had just moved had no rate yet, and were merged straight back, up to a load of 2.95. |
| Moving every range of a group | 130,000 ranges with one record each caused 900 rolls/s. Requiring a second write was not enough: 1,000 small brokers at 100 records/s each made 17,000 rolls/s, which saturated their hosts. A range now needs 256 bytes/s. |

## Remaining costs

The tables above precede the minimum rate per range, and count all ranges. Quiet ones now stay on the leaders where they started.

A team with 10 times the mean starts at a load of 2.1 on 12 brokers, and the busiest leader stays between 1.3 and 1.6 for the next 12 s. When that team's load
falls to the mean, the others exceed 1.25 for 10 s. Every move costs each producer one redirect, which keeps the p99 of a quiet team raised for tens of seconds.

## Merges took load back from new brokers

The G5 test passed or failed with unrelated commits. Over six seeds, with 15 + 3 simulated brokers, the least loaded new broker fell back to 0.00 to 0.15 of the mean
after 12 s in five seeds, and had 0.35 to 0.78 after 24 s: its small parts of groups counted as strays, and were gathered again.

| Change | Least loaded new broker after 24 s | Leaders per team |
|---|---|---|
| None | 0.35 to 0.78 | 1.8 to 2.3 |
| No noise allowance below 0.6 of the goal | 0.19 to 0.81 | 1.7 to 2.3 |
| A broker below 0.75 of the mean donates only strays | 0.19 to 0.76 | 1.7 to 2.2 |
| It donates nothing (chosen) | 0.73 to 0.82 | 2.1 to 2.5 |

A cold start of 24 brokers gathers as fast as before. The runs on many hosts predate this change.
