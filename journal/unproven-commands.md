# Which entries of a survivor's log a recovery applies

## Problem

A recovery replayed the whole log of its survivor. If that was a deposed leader, the log ended with entries that the majority had replaced: seals, openings, deletes and trims. The rebuild then called the
majority's replicas obsolete, and deleted them. Three checks lost 200 to 869 acknowledged records in this way.

## Options

| Option | Assessment |
|---|---|
| Apply everything, and detect each conflict with the replicas | This was the design. It had rules for two conflicts and missed three. A delete or a trim leaves no trace with which it could conflict. |
| Apply only the proven prefix | Safe, because the rebuild already handles a source that lags. But a restarted voter can never prove its last entry, so the last creation or offset commit would be lost, however old. |
| Apply the proven prefix, and of the rest what removes nothing (chosen) | A list of allowed commands, so a new command is omitted until someone shows that it is safe. |

The commit index is not stored. The vote floor is, and equals the commit index at the last write of entries, so a restart leaves only the last batches unproven.

An omitted command can change the outcome of a later one. A creation after an omitted delete would be recorded as refused, and the replicas of that topic would be deletable. Such a creation is omitted too,
and the topic is found like any other that the source lacks.

An uncommitted offset commit of a member is applied, but [no possible reset](bugs/recovery-applies-uncommitted-reset.md) that raises an offset. The member had processed those records and got an unknown outcome, whereas omitting a committed one makes an exactly-once job repeat its work.
