# Read leases of transactional ids

## Problem

A range [reads the id's register](bugs/review-committed-transaction-admits-late-batch.md) before it opens a transaction. That is three shard reads per data loop, each with a round of heartbeats, and it halved the rate of small transactions.
The [rules](../docs/internals/rules/transactions.md#read-leases) describe the result.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| No read if the range knows the producer | Safe only if no client commits with an unanswered batch. A late batch would again commit in a range that an earlier transaction had written. |
| The read in parallel with the append | A new leader cannot tell whether it had finished, and it saves no CPU. |
| Two acceptors first, or one read per broker | At most two thirds of the reads, and none of the latency |
| A lease for each data loop, granted with the previous outcome | No call at all in version 2. But each commit must first revoke all leases, the register must list their holders, and version 1 needs another grant. |
| A lease that is only revoked, and never expires | It needs no clock, but a dead holder blocks the id for good. |
| A lease for the broker that has written the value | Chosen. The range makes one call, which at the preferred coordinator replaces its hint. It serves both versions. |

The holder is whichever broker has the client's connection. Clients stay with a coordinator after the preferred one returns, so a lease for only that one would be lost at each rolling restart.

## Measurements

Three brokers and the Java client shared four cores of a host with a load average near 40. All ran without the C2 compiler, which otherwise took most of a short run. The workload is that of `dev/transaction-benchmark`, one record to each of 4 partitions,
from a program that could also run Java 3.9.1 for version 1. Each figure is 4 or 5 s of one run, and the three builds alternated. Only the rows with 32 producers exceed the noise.

| Transactions per second | 0.4 | Read of the register | Lease |
|---|---|---|---|
| Version 2, 32 producers | 734, 969, 1,065 | 409, 485, 426 | 550, 794, 978 |
| Version 2, 1 producer | 169, 106, 195 | 71, 68, 145 | 105, 89, 148 |
| Version 1, 32 producers | 425, 557, 706 | 316, 403, 372 | 402, 518, 431 |
| Version 1, 1 producer | 113, 52, 119 | 78, 46, 112 | 111, 57, 79 |

With 32 producers of version 2, the brokers took 2.5 to 3.4 ms of CPU per transaction on 0.4, 5.1 to 6.7 ms with the read, and 3.0 to 4.2 ms with the lease.
In the simulator, 50 transactions over two ranges take 300 shard reads without the lease, and `ReadLeaseTest` requires fewer than 50 with it.

**This misses 0.4's speed,** by 8 to 25% in version 2 with 32 producers, and by 16 to 38% with one. A round trip to the coordinator is still in series with the first batch, which waits in a queue meanwhile. No profile has divided that cost. The lease per data loop would remove both.

## Costs

- The first commit, abort or fence on another process waits 250 ms, and takes one more update. That includes a timeout, and an id's first use after its coordinator's restart, however old the lease is.
- A producer that pauses for 200 ms pays for the call and for the read.
- The refusal of a late batch depends on clock rates. If both clocks of a holder stop, it can admit batches to an ended number for the rest of its lease.

## Wrong guess

Two tests of `Version1NumberTest` end a number directly in the register, behind the lease. They failed, and showed that a range believed a holder against its own knowledge of a later addition. It now ignores such an answer, which also limits what a stopped clock can do.
