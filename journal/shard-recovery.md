# Shard recovery

## Problem

The loss of 3 of 9 disks took the quorum of 3 of 16 shards, each with two voters alive. 30 of 160 topics could be neither read nor deleted, the status advised waiting, and no
decommission ended. Two zeroed journals of three did the same with every segment intact. A surviving log alone is no remedy: a shard calls every replica that it does not know deletable.

## Decisions

**The generation is the top of the Raft term.** The alternative was a field beside the term in each message, in the shard map's order, in the leader hints and in the notice terms. With the
term, all of those work unchanged, and only `ReplicaTable` knows of generations. 20 random bits keep two competing recoveries from sharing a term with different snapshots.

**The state is rebuilt offline, and installed once.** I considered starting the new voters first and extending the chains by Raft commands. That needs a mode in which the shard neither
serves nor deletes, commands that resume after each crash, and a way to end the mode. One snapshot needs none of these: before its rename nothing has happened, and afterwards it is a surviving log.

**The fence comes last, and expires.** A durable promise at the start would leave the shard down after an aborted recovery, even if its voters returned. The attempt instead fences for 30 s
just before the install, and checks that no log has moved since its survey.

**The snapshot goes to each voter.** A group with one voter, or empty voters that wait for the leader's snapshot, would save a message. The first makes an old disk a quorum, and the second
erases the other survivors before the new state has a second copy.

**Gaps only where records can be hidden.** Three rules were candidates:

| Rule | Result |
|---|---|
| Always skip offsets if two disks are missing | Sound, but every recovery gives every range a gap, although a survivor is almost always current |
| Skip only if a replica proves that the survivor lags | Seed 69 of 100 reused offset 3: the survivor had been cut off, and every later segment lay on the lost disks |
| Also skip unless a survivor saw the quorum end (`OutageWitness`) | Chosen. 200 seeds pass. It leaves one second in which a segment could open and vanish unnoticed. |

**Active segments without a fence quorum are closed.** I first left them to the usual recovery, so that a returning broker could still supply its tail. With two of five brokers gone, 40 of 100
ranges then stayed blocked after the command had reported success. They now end with their longest examined replica, and a longer replica that returns is kept. A segment with no examined replica still waits.

**Retention and compaction are always suspended.** A missed config change leaves no trace in any replica, so no finding can justify applying an old retention. The status reports a problem
only once something is due, so a recovery by itself leaves the cluster healthy.

**Records that return later are kept, but not served.** A gap is a flag with a fixed size, so a chain cannot take a segment inside it. Serving them needs gaps of any size in the snapshot format.

## What failed

- A partitioned majority kept sealing in the old generation. The new shard had those segments as active with a running leader, so nobody recovered them, and the producer scan refused their sealed
  replicas (seeds 7 and 23). The shard now asks for the recovery of every segment of an earlier generation.
- Three of 60 seeds left a segment unreadable after a successful `seal-unclean`. I suspected the rebuilt chain. The cause was older: maintenance checked the salvaged replica before it was listed, and
  the shard called it deletable, because three lost replicas were still listed as complete.
- A survivor that was cut off also keeps replicas that retention has deleted elsewhere. Taking them as the chain's start put a lost segment in front of every consumer. They now count as deleted
  if a hole follows them and another replica lacks them, and they stay on disk.

## Times

Five brokers on four shared cores, one run each; the whole command, and in parentheses the attempt.

| Ranges | Current survivor | Survivor that knows no topic |
|---|---|---|
| 100 | 3.9 s (1.1 s) | 3.4 s (0.9 s) |
| 10,000 | 5.4 s (2.2 s) | 4.7 s (2.0 s) |

The rest is the start of the JVM and the wait for a quorum. Long chains and large unknown segments were not timed.

## Replaced test

`DamagedLogTest.recoversFromIntactVoterAfterDamageWithoutSummary` expected Raft to recover by itself, and was marked as failing. Two voters without a summary cannot prove that the third has
every committed entry, so an election would be unsafe. `electsNoLeaderAfterDamageWithoutSummary` asserts that, and `ShardRecoveryTest.recoversAfterJournalsOfTwoOfThreeVotersAreDamaged` the operator's remedy.
