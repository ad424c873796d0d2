# Load balancing: the broker that is off the mean asks

## Problem

At 69 records/s a range rolls once an hour, so placement alone gives a new broker about 1% of its share in 30 seconds. A restarted
broker also leads nothing, because a roll keeps its leader.

## Options, compared by reasoning

| Option | Drawback |
|---|---|
| Each leader moves its hot segments to light peers | About 24 leaders see the same light peer, through gossip that is seconds old, and all move load to it. |
| A light broker pulls from a heavy one | One broker at twice the mean leaves the others near the mean, so nobody pulls. A broker that only follows hot ranges has nothing to give. |
| The broker that is off the mean asks leaders, one at a time, to add or remove it | One round trip per leader. |

The third was built. The requester knows its own load exactly and subtracts each answer, so stale gossip cannot add up. Bytes
written as leader are balanced over all peers. Total bytes are balanced within the data center, since each data center holds one
replica of everything. A broker acts when it is 15% off the mean in two checks 2 s apart.

## Measurement

One run of `main` at 8,000 records/s, growing from 9 to 12 brokers on one busy host. Write rates in units of 10 kB/s:

| Seconds after `cluster add` returned | Old brokers | New brokers |
|---|---|---|
| Before | 141 to 178 | |
| 3 | 127 to 143 | 101 to 116 |
| 8 | 98 to 121 | 157 to 175 |
| 16 | 103 to 135 | 111 to 132 |
| 30 | 110 to 128 | 122 to 129 |

No append failed. The overshoot to 1.4 times the mean at 8 s was not expected. The likely cause is that ordinary rolls also prefer
the new brokers while gossip still reports them idle, and the requester does not count those.

## At 1,000 brokers

The first version gave the least loaded new broker 0.19 of the mean after 30 s. Reading the code gave three causes:

| Cause | Change |
|---|---|
| A new broker received its peers' load from a seed, where it was 0, and an idle broker probes one peer per 2.4 s. | It pings each new peer at once. |
| One range can exceed a broker's share, which puts the mean of 7 peers out of everybody's reach. | The goal is the median. |
| A 3 s average made any range with one recent record look warm. | A range needs two writes, and a rarely written one is averaged over 30 s. |

Checks now run every second. The tolerance is the larger of 4% and three standard deviations of the rate, twice that for leaders,
plus twice the last change of the load, so that a rate that has not settled moves nothing. A leader remembers its recent moves,
or the source's request and the destination's would each move the same surplus.

| Version | Least loaded new broker | Rolls per second at 1,000 brokers, without a fault |
|---|---|---|
| First | 0.19 | |
| The changes above | 0.61 | 900 |
| A plan stops at a sixth of its first range's rate; a moved range rests for 10 s; a range must fit 65% of the difference | 0.44 | 270 |

The second version moved the followers of the hottest ranges about every 15 s: a broker that had lost one looked light, and got it back.

The share of 0.44 misses the target of 0.5, and a simulation of 114 + 6 brokers did not reproduce it: the least loaded new broker had
0.86 after 30 s. Asking all peers in each round gave 0.84, and also taking colder ranges gave 0.73, so neither was kept.

Lower tolerances did not help. With 48 simulated brokers at 20 records/s each, from 25 to 55 s after the start:

| Tolerance | Busiest broker in six 5 s samples | Rolls |
|---|---|---|
| As built | 1.25 to 1.34 | 52 |
| The larger of the two terms instead of their sum | 1.19 to 1.40 | 422 |
| The same, and a quarter less noise allowance | 1.20 to 1.37 | 593 |

On 6 brokers with `main` at 30,000 records/s, the busiest leader had 1.16 times the mean in the first 3 s, and 1.03 to 1.07 in the next
four 3 s samples. That was one run, on a busy host that then stalled.

## A new broker without appends

At 1,000 brokers, every new broker had an append after 12.6 s, and yet the least loaded had none from 25 to 30 s. That run kept no figure per broker, so the cause is inferred.

| Guess | Check | Result |
|---|---|---|
| At 25 records/s, the peers' median or the tolerances leave nothing to ask for | 8 brokers join 150 simulated ones; 6 join 12 real ones | Wrong. The least loaded had 0.65 and 0.69 of the mean after 30 s. |
| It was degraded | One of two new real brokers ran for a quarter of the time, for 13 s | It had 0.64 of the mean at 15 s, was degraded, and had none from 25 s on. The other had 0.7. |
| It missed a sample, which the scenario counts as 0 | Reading | Possible |

That cluster had 321 degradations in 12 minutes, so one of 50 new brokers is degraded between its 10th and 25th second in about 3 of 10 runs, even if new brokers are no slower than others. The hold was not shortened: a return
needs three normal measurements, 4 s apart, which leaves too little of the 30 s. `bin/scenario growth` now counts the degraded new brokers, and those without a sample.
