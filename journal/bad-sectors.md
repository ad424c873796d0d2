# Bad sectors, and torn writes that reach synced bytes

## Problem

Two defects were found by reading, and the simulated disk could produce neither. Its tears kept the old or the new contents of each
512-byte sector, so synced bytes always survived, and its read errors were transient.

- The Raft journal packed its blocks. Each append, and each unsynced end marker, rewrote the sector that held the last committed block.
  With the new power loss policy `DESTROY`, a power loss on three brokers damaged the journals in `ShardDiskFaultTest`.
- Any read error stopped a whole store, or its start. That included a bad sector in `catalog` while `catalog-copy` was intact.

## Every file that a broker writes

| File | Rewrites a synced sector | One bad sector, before | Now |
|---|---|---|---|
| Raft journal | Yes; blocks are now aligned | The broker did not start | Its shard replicas are repaired |
| Raft snapshot | No | The same | That replica is repaired |
| `raft/plan`, `identity` | No | The same; for `identity` the advice was to empty the directory | A second copy |
| Catalog | No | The broker did not start | The other copy |
| Log and pack files | No | The store stopped | The affected replicas are repaired |
| Index | No | The store stopped, or did not open | Rebuilt |
| Gossip hints | No | Ignored | The same |

Deleting an index file truncated it within a block, which reads that block. The truncation is now aligned.

## A bad sector or a failing device

Treating every read error as damage is unsafe. An outage of a shared volume during a start would make all brokers discard intact journal
tails, and then rewrite their journals. A block therefore counts as bad only after ten failed reads, and only if a direct read of another
block succeeds. At the simulator's transient error rate of 0.2, ten failures have a probability of 1e-7. Such a block reads as zeros, so
the existing checksums and repairs handle it, and no caller has a second error path.

An unreadable last journal block with no valid header after it counts as a torn write. Counting it as damage would let one power loss on
all brokers leave every replica `INCOMPLETE`, for good. If it was synced after all, the member has rolled back, which the restart rules tolerate.

## Cost

A journal commit already wrote at least one page. The journal now grows by that page too, so small commits reach the rewrite threshold sooner:
after about 16,000 commits by default.

## Both copies of a catalog page

Seeds 9106171 and 9108736 flipped a bit in each copy of one page while the store was open. The next update of that page threw, and stopped
the broker, although memory held every entry. The root never had this defect, because a checkpoint overwrites it without reading it.

| Option | Result |
|---|---|
| Fail the store, as for an I/O error | It cannot open again, so all its replicas are lost to 2 bits |
| Keep the encoded pages in memory | A second copy of every entry on the heap, for a rare event |
| Put that page's entries in the next root, then write the page from the root (chosen) | No cost without damage. A page still receives only entries of the durable root. |

A page that no checkpoint updates is read only at a start, so damage to both of its copies still prevents that start.

## Bad sectors in the probed files

A store proved that its device works by reading its two catalog roots. Seed 9107142 put a bad sector into both, and a third into a log file, which
then counted as a failed device. The probe now reads the affected file, and then up to 16 files of its directory. These may have holes, whose reads
succeed without the device, so only a block with a nonzero byte counts.
