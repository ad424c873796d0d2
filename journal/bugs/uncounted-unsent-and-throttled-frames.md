# Unsent requests and throttled appends were not counted

**Status:** fixed, and shown in the simulator only.

**Found by:** the project's own journal: connection buffers of 127 MiB while forwarded batches timed out, and a reading of `AppendGate`.

| Memory | Cause | Fix |
|---|---|---|
| Requests on an outgoing connection | A caller counts a request until its call ends. After a timeout the frame stayed queued, and each repetition added one, unless the peer was silent for 3 s. | `RpcChannel` closes once 8 MiB of its unsent bytes belong to expired calls. That covers forwarded batches, recovery copies and compaction outputs alike. |
| The append that waits for a write quota | Each connection of either protocol kept a heap copy of up to 16 MiB. | The copy takes optional request memory. Without that, it [waits in the socket](limits-quota-passes-short-lived-producers.md). |

**Rejected:** Keeping the Kafka frame's reservation during the wait would let a throttled client block the large frames of others, and does nothing for native clients.
Closing a channel at the first expired unsent call would let a ping with a short timeout end a busy connection.

**Test:** `ExpiredRequestTest.dropsUnsentRequestsOfExpiredCalls` (65 MB unsent) and `ByteQuotaTest.holdsBoundedBytesAndKeepsRateWithManyConnections` (6.4 MB held, for a budget of 1 MiB) failed without the fixes.
