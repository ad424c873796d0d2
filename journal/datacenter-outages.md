# Surviving the second data center outage

## Problem

With one replica in each of three data centers, any one can fail. But while one was down, or only suspected, new segments and
replacement voters went to the other two, and stayed there for a while. The next outage then stalled them until it ended:

- One paused rack failed 752 appends on an overloaded host. About 45 segments had two replicas in it.
- In the fault suite, a pause of one broker followed by a data center outage stalled ranges for 60 s. Two successive outages stopped four
  of eight shards. `cluster status` said healthy each time.

## Which layouts stall

The first plan was to avoid any two replicas in one data center. Going through the seal rules showed that only one layout is fatal:

| Leader; followers | A fails | B fails |
|---|---|---|
| A; B, C | The followers recover | The leader continues |
| A; B, B | The followers recover | The leader seals at its commit offset, which needs no follower |
| A; A, B | **One fence reply is no quorum** | The leader continues |

Placement treated the last two as equally good, and preferred the fatal one whenever B's brokers shared a rack and A's did not.
It was also biased towards it. A leader avoids a peer for 3 to 24 s after their connection fails, and it has connections only to other
data centers. So after a pause of the leader itself, the only peers that it trusted were its own neighbors.

## Options for segments

Only the last was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Leave the third replica vacant while a data center is missing | Survives every outage. But repair would copy a third of all writes from disk, and a recovery must first copy the whole segment. |
| Keep choosing the suspected data center until gossip declares it dead | Needs no second roll after a false suspicion. But in a real outage every recovered range would open with a dead follower and roll twice, and the fatal layout returns after 3 s. |
| Keep followers out of the leader's data center | Chosen. With C missing, both go to B. Traffic between data centers stays as in normal operation. |

If too few remote peers are healthy, the leader takes suspected ones before its neighbors. It does not roll a working segment to them,
which would repeat in every sweep. If a segment commits nothing, its successor gets only healthy followers, so a right suspicion costs one
follower timeout (1.5 s). The rolls that spread replicas again had their own limit of 32 per second, or about a minute for 1,875 led ranges.
They now share the limit of other planned rolls, which slows down by itself when shards do.

The cost: if B goes silent before its segments have spread, they wait 1.5 s for the follower timeout.

## Voters

- A five-voter shard keeps a silent voter if replacing it would put three voters in one data center. Of two voters in the failed data center,
  it replaces one, and four live voters tolerate another failure. Six brokers used to shrink to three voters in two data centers.
- A three-voter shard, which exists only below six brokers, still replaces it. Two live voters would tolerate no failure for the whole
  outage, which is worse than a few seconds of concentration after it.
- Rebalancing had the same defect on a healthy cluster. A move within a data center went through 3+2+1 voters, which need that data
  center for a majority. A move now adds its voter only where that gives no data center half of them, and goes through 2+2+2.
- Concentrated shards all start to spread in one rebalancing interval, instead of one shard per interval.

## Status

`cluster status` is degraded while one outage would stall a segment, or a shard whose voters could be spread, and it names the data
center. It is also degraded while a voter is unreachable or catching up, and a suspected replica no longer counts towards a safe stop. With
fewer than three data centers, all of this applies to racks. The fault suite waits for nothing but this command's output.

## Evidence

`DatacenterOutageTest` starts the second outage at the moment the first ends. With the new placement and voter rules removed, three of its first six
cases failed. One simulator seed in twenty now runs two successive outages, and requires every operation to finish within 10 s. The next
6,600 seeds, of all scenarios, had four failures:

| Seeds | Cause | Change |
|---|---|---|
| 2 | With two data centers, three voters stayed in one rack for good. The spare rack was in their own data center, where a move may not add a voter. | A move that spreads voters may use any broker. |
| 1 | A client sent a request five times to brokers of an isolated data center, 2 s each. | A retry skips the brokers that failed it, and prefers the one that last answered a retry. |
| 1 | A data center lost power and was back after 0.37 s. The status was still healthy, and the next outage began 34 ms later, before its voters had caught up. | The scenario was wrong: the status is only as current as failure detection. It is now first read 1 s after a power loss began. (Making the reboot itself take 1 s was rejected in review, because it dropped a fault.) Probing every broker would close the gap, for one connection per broker and request. |

A later run of 20,000 seeds found two more ways into a fatal layout:

| Seeds | Cause | Change |
|---|---|---|
| 1 | The load balancer still took A; B, B and A; A, B for equals, and moved a follower next to its leader. | It never moves one closer to the leader. |
| 2 | A silent voter was replaced within its data center, which then failed while the shard had 3+2+1 voters. | Replacements also prefer to go through 2+2+2. If no broker allows that, the window of about half a second remains. |

On real processes, two runs of six brokers went through 45 data center outages, rack losses, partitions and pauses without a violation. One shared its
four cores with ten busy loops, to provoke false suspicions.

## A health report that was too early

In seed 3010150, a data center lost power for 1.13 s, the cluster reported no problem 20 ms after its restart, and the outage of a second one
then stalled lookups for 12 s. A shard leader counts a voter as reachable for 1.2 s after its last message, in that message's recovery state, so
the restarted voters looked current although they could not vote yet. A shorter window would only move the gap. A report now counts the voters that
answered its own ReadIndex round, and waits up to 630 ms for the others.

## Two silent voters are replaced early

Two thirds of the five-voter shards have two voters in any one data center. Until their replacement after 30 s, one more failure among the three others ended the quorum,
and with it the recovery of every range of that shard whose leader had failed. With 21 brokers, that is about one shard in seven (calculated).

| Option | Verdict |
|---|---|
| Nine voters, three per data center | Not built. Every commit would cost twice the messages, for a rare event. |
| Remove both silent voters, which leaves three | Not built. It needs no transfer, but a commit then has two copies, possibly in one data center, and the return costs two snapshots. |
| Start the existing replacement after a fifteenth of the delay, if gossip also suspects both | Chosen. A commit keeps three copies, and the resulting 2+2+1 voters need no change at the return. It costs one snapshot per shard. |

`DatacenterOutageTest` pauses one more broker 6 s into an outage. Without the rule, creations stalled with 6 and with 12 brokers. A window remains: the 2 s and the transfer.

The first version had a fixed 2.1 s. Nine tests of shard recovery failed, because they keep two voters stale by a long replacement delay, and so would an operator who
sets one. The delay became a fraction of that setting, and their fixture's value rose 15 times, so that they still get 90 s.
