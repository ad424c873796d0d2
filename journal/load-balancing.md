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
