# Empty directories under a known broker id

## Problem

Two of three brokers ran for 5 s on empty mount points. Each saw its own broker id with another storage id, reached itself at that address, and
declared the intact disk lost. The lost set only grows, so the shard was gone. A new disk and a missing volume look the same at startup.

## Options

All but the last were rejected by argument and not built.

| Option | Why not |
|---|---|
| Always require `declare-lost` | A replaced disk would need an operator. |
| Make the exclusion revocable, and join at once | On six brokers the shards keep their majorities, so both empty directories get new segments. Mounting the volumes then hides two replicas of acknowledged records. |
| Join as soon as the exclusion is safe | The same, a few seconds later. It also refuses a single volume that returns after 10 s. |
| Wait until no shard or segment names the old disk | Three brokers have nowhere to move it to. After a power loss the shards wait for that very voter. |
| Hold nothing; exclude after a safe minute | Chosen. |

The minute counts only while the broker is the single one missing. Several empty directories wait for `repair.grace.period`, and for ever if a shard
or segment needs them.

## Siblings

- Two empty brokers can be each other's seeds, and join before they meet anybody who knows better. They withdraw when they do, and a shard refuses
  segments that name them.
- The returning volume can then meet a record of its own mount point. It must not wait in turn, so the hint file records that it was once admitted.
- A fence reply from another storage id counted as a lost replica. With a second replica rolled back, that seals a segment short although an
  intact copy is only unmounted. Such replies are now provisional for the same minute. Ignoring them until the exclusion was the first idea, but then a
  stalled segment no longer tells whether the old disk is needed.
- A volume mounted over a running broker would receive that broker's files. The waiting broker rereads its identity file, and exits.

## Found by random faults

| Seed | Failure | Fix |
|---|---|---|
| 5000069 | Of three brokers, one was draining and one replaced. A recovery needed the new disk for its second copy, and the new disk waited for that recovery. | A draining broker may take the copy. |
| 5200170 | Data loss: the empty broker recovered a segment itself, and counted its own reply as a lost replica, while a follower was rolled back. | The local reply is provisional too. |
| 701026 | A decommissioned voter was still listed, so the replaced disk looked like a second loss. | Such a voter counts only against the majority. |
| 720726 | Recoveries waited for the delay, and the delay restarted when they ended. | Only an outage of other brokers restarts it. |

## Cost

A replaced disk joins after 60 s instead of about 1 s, unless the operator runs `declare-lost`.
