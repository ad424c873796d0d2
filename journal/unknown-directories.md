# Answers from incomplete membership knowledge

Four seeds of 40,000 made no progress, and two directed tests failed after an unrelated change moved their timing. Each time, a broker took the absence of
a record for a fact.

| Found by | Wrong conclusion | Change | Test in `UnmountedVolumeTest` |
|---|---|---|---|
| 9412325, 9315045 | Brokers on empty mount points had joined each other, and answered `declare-lost` with `UNKNOWN_BROKER`. The operator stopped, and the shards waited for the lost voter. | Only a broker that has joined an initialized cluster gives that answer. | `declareLostWaitsWhileOnlyEmptyDirectoriesAnswer` |
| 9315045, after that fix | A mount point's record spread only after its volume was decommissioned, and the repeated decommission waited for a dead broker. | It removes a dead directory of an already removed broker id, once all shards confirm that it holds nothing. | `decommissionRemovesDeadDirectoryThatAppearsAfterRemoval` |
| 9413110 | Status was clean between the removal of a lost voter and the promotion of its replacement. A second loss then hit one of two voters. | That state is a reported problem. | `reportsProblemUntilShardHasThreeVotersAgain` |
| 9311685 | A copy on a directory that lived for 140 ms counted as healthy, because its broker id was alive and no table had its storage id. | A replica counts only if the member has its storage id. Repair replaces it after the grace period, with no exclusion. | `repairsCopyOnDirectoryThatNoBrokerKnows` |
| A power loss before the first hint file with shards | The survivor had no shard map, so two empty mount points took the cluster for uninitialized and excluded their volumes. | That shortcut needs the absence of an initialization id, which is durable. A replica also restores its shard's entry from its log. | `protectsVolumesAndHealsWithoutHintFiles` |
| 14840493 | A new broker had joined three mount points. It kept them alive in its table through relayed probes, became a shard leader, and opened segments on them. | A volume excludes a mount point that nothing names at once, and a datagram from another directory at a member's address makes that member suspect. Excluding at once without the check was rejected: a mount point can be admitted by such a broker. | `excludesUnusedMountPointsThatNewBrokerHasMet` |
| 21441445 | A voter with a stale log still listed two removed voters, so a replaced disk looked like a third loss and waited for ever. | A replica whose log ends below another's commit index is ignored. | `StorageLossAssessorTest`, and the seed |
| The test of the unclean seal's gap | A new shard leader that had not heard from a dead voter proposed command version 1, which turned off every newer rule. | Gossip supplies the version of members that are down. | `PositionAfterUncleanSealTest` |

**A wrong guess:** 9311685 looked like a hole in the registration of new directories. Closing holes there cannot be complete, because the one broker that stores a
registration can be partitioned. Repair needs no record at all.

An exclusion that only empty mount points have stored is lost when their volumes return. Status then lists the broker again, and the simulated operator repeats the command.
