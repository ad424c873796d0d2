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
| Also skip unless a survivor saw the quorum end (`OutageWitness`) | Chosen at first: 200 seeds pass. The independent check below reused an offset with it, so the first rule applies now. |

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

## Independent check (model-run)

Real processes: nine brokers in three data centers with four shards, two native and two Java Kafka producers, and three live groups (native, classic and KIP-848). A script compared every
acknowledgement with the groups' reads, and with a final read by both kinds of client. Each scenario ran once.

| Scenario | Result |
|---|---|
| Three disks deleted, brokers dead, two shards recovered in turn, then a decommission | Held |
| Three brokers paused under load, two shards recovered at once, brokers resumed | Held, also across the gaps |
| Three brokers killed and returning with their disks, then three other disks deleted: a second generation | Held |
| Survivors stopped during rolls and creations, then the majority's Raft files deleted (two runs) | Held. Both clients read the `recovered-*` topics, and no retry was stored twice. |
| Brokers of 0.3 killed under load and upgraded, then three returning empty | Held |
| 63,000 segments in one shard, heaps of 192 MiB, current survivor | Held. The command took 10 s. |

"Held" excludes the ranges of *other* shards whose active segment had lost two replicas. They need `seal-unclean` as before, and until then a consumer cannot find their start either.

The faults came from reading the code, from the simulator and from the command's own test:

| Fault | Fix | Test |
|---|---|---|
| A partition of 200 ms before the loss left the survivor a "witness", and offset 1 was acknowledged twice | Two missing directories always leave a gap. A dead machine is silent and had that effect already; only killed processes were spared. | `reusesNoOffsetOfSegmentThatOpenedJustBeforeLoss` |
| A voter that had rejoined with an empty directory did not count as missing, unless a known segment named it | The survivor's configuration names the directories | `leavesGapsAndDecommissionsAfterCurrentSurvivorsLoseMajority` |
| A leader that had seen a lost trim or expiry refused the start offset that it reported, so readers from the beginning never advanced. `servesEveryStoredRecordAfterSurvivorsMissCleanup` found it in about 4 of 10 seeds. | It reports the higher of the two starts | `findsReadableStartAfterSurvivorsMissTrim` |
| A second recovery took the seal mark of a returned replica, and turned the first gap into a lost segment of almost 1,000,000,000 offsets | Such replicas decide nothing | `keepsChainOfEarlierRecoveryAfterMissingDirectoriesReturn` |
| One absent replica of a later segment made readable earlier segments count as deleted | The deleted prefix ends at the first segment without such evidence | `rebuildsChain`: "later segment moved", "replica never written" |
| A deleted topic returned with an active segment that its running leader no longer had, and nobody could seal it | The rebuild closes it | `rebuildsChain`: "running leader lacks it" |
| The command exited with 0 while a range waited, and did not even name the range while its brokers were only suspected | It waits for the failure detector, and exits with 75. It must also wait for the repair of the empty segment that its own unclean seal leaves; I first guessed that this needed a second seal. | `failsWhileRangeWaitsForItsReplicas` |

Three expectations of dense offsets after the loss of two or more disks now expect a gap: two rows of `rebuildsChain`, and the test formerly called `continuesDenselyAndDecommissions...`.
`electsNoLeaderAfterDamageWithoutSummary` is right: the test that it replaced was expected to fail, and demanded an unsafe election.

A second model-run check compared those three expectations with their predecessors. The change is justified: `reusesNoOffsetOfSegmentThatOpenedJustBeforeLoss` shows that dense offsets are unsafe there.

| Expectation | Verdict |
|---|---|
| `rebuildsChain`: "current, disks lost" and "later repair" | As strict. Each still compares the whole chain, and differs only in `end=G5`. The new row "current, one disk lost" keeps the dense case. |
| `leavesGapsAndDecommissions...`, the report | Stricter. The gap count is still exact, and the missing brokers are checked too. |
| The same test, the offsets | **Weaker.** `offset < 30` allowed exactly 0 to 29. `offset % MAX_RECORD_COUNT < 30` also allows no gap, two gaps, or another position after the gap. Other tests cover the gap's size in the rebuilt chain, and reused offsets. |

An equally strict assertion allows only offsets below 20, and those from `MAX_RECORD_COUNT + 20` to `MAX_RECORD_COUNT + 29`. It passed in one run at the test's seed.

Left as they are:

- **The command does not give up a segment whose brokers may return.** That would need `declare-lost`, which is permanent and can end another shard's quorum.
- **Records that return later stay unserved.** They lie in a gap that consumers have crossed. An alert now reports them.
- **A recreated topic does not get its name back.** Only a 31-bit hash connects the two, and a collision would put a topic under another's access rules.
  [Backups](shard-backup.md) later added the exact names that running brokers have in memory.
