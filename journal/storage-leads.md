# Storage leads that led to no change

The model-run checks of 0.3 left these. Only the last was run; the others were judged from the code.

| Lead | Finding |
|---|---|
| The recovery of a copy truncates intact frames after a damaged one | It does so only if the events of the absent frames are lost too. The original store refuses to open in that state, so an unclean seal keeps no more from it. Replaying past the gap could miss a deletion, a publication or a damage mark, and would mark the active replicas of an ordinary online backup as damaged. |
| Idle stores held 104 of 296 MiB after a deletion | The log files after the last checkpoint and the spare files of one pack stay until space is low. Both are bounded, and `FullDiskTest.freesLogFilesAfterTheLastCheckpoint` covers the release. The run was not repeated. |
| `FollowerReplicas.fencedEpochsByRange` is never pruned | An entry refuses an opening that may still be in flight. Removing it at the seal or the deletion would let the old leader commit into a sealed segment or a deleted topic. It stays: one entry per range that was fenced without an open replica, until a restart. |
| The deletion of a topic with a blocked range stays pending | It completes once the replicas are declared lost (`UnreadableReplicaTest.deletesTopicWhoseRangeAwaitsUncleanSeal`). Before that it must wait, because two unreachable replicas can still commit. |
