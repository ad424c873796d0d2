# The clock of retention

## Problem

A shard leader whose wall clock was 30 days behind stamped recovery seals with that clock, because its first sample waited up to 1 s for
peers that were still booting. Once the sample arrived, retention deleted records that were two minutes old. `UnconfirmedClockTest` failed in 1 of its 10 cases.
The same stamp sets the expiry of producer state and of committed offsets. The simulator missed it because any clock jump turned its retention check off.

## Options

| Option | Verdict |
|---|---|
| Hold commands until the median of random peers is known | Rejected on paper. Two brokers that disagree have no median, so one wrong clock would stop a three-broker cluster that has lost a broker. |
| Never stamp below the shard's previous stamp | Rejected on paper. After an idle week the previous stamp is a week old, and a new record would expire at once. |
| Flag unconfirmed stamps and correct them later | Rejected on paper. It needs a new command version, so a cluster in a rolling upgrade would keep the bug. |
| Two bounds from the shard's own voters | Chosen. |

Any majority of the voters includes a right clock. The latest reading of a majority is thus an upper bound, and the earliest a lower one. With all five
readings both are the median. Seals take the upper bound and retention the lower, in separate Raft entries, so the command format is unchanged. A majority answers whenever the
shard can commit at all. The cost is one round trip before a new leader's first command. If the first majority disagrees by 5 s or more, the leader waits up to 250 ms for the other voters.

What remains: with one clock ahead *and* voters down, seals are stamped late, and those segments outlive their retention by the error.

## The active segment

Retention counts from the seal, and nothing sealed a quiet segment before `segment.ms`. The age limit is now also a tenth of `retention.ms`, at least 5 s. A range
then holds about eleven segments, and an idle one none. A floor of 1 s was rejected: a data loop starts at most 320 planned rolls per second, which 320 ranges would use up.
