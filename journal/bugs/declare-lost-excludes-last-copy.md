# `declare-lost` excludes the last copy of a segment

**Found by:** the model-run check of the operator's commands, on real brokers.

**Trigger:** Two disks are lost while a third broker is stopped. The refusal of `seal-unclean` said that this broker "must answer or be declared lost". That command succeeded, and 225 of 225 sealed records of another topic were gone.

**Cause:** `declare-lost` guarded only the shards' logs. Only the automatic replacement of a disk looked at segments.

**Fix:** `LastCopyGuard` asks each shard's leader, or else its voters' logs, whether a segment on the disk has another copy that is neither lost nor the target of a concurrent request.
Each message that advises the command says that the disk must be gone. Test: `LastCopyExclusionTest`.

| Option | Assessment |
|---|---|
| Reuse `StorageLossAssessor`, which wants another copy on a running broker | It refuses the two disks that are really gone while the third broker is stopped, and every double loss. Operators would add `--accept-data-loss` by habit. |
| **Count each copy that is not declared lost** | Refuses exactly the last one. |

**Cost:** The command scans every shard, and waits 1.5 s for one without a leader. If no voter of a shard answers, any exclusion but the cluster's first needs `--accept-data-loss`.

**Limits:** Of three silent disks, no broker can tell which one is intact, so an operator who excludes that one first is not stopped. The second replica of an active segment can be excluded without the option, although it may hold the newest records: that is the double loss, which `seal-unclean` confirms.
