# Fair shares throttled an ordinary tenant on hosts that lose CPU time

**Found by** the model-run check of limits. With a second tenant, and brokers paused for 45% of the time, the p99 was up to 1.5 s instead of 0.1 s, and one run had failed appends.

**Cause.** Any latency above 20 ms counted as a queue: it started the limits, shrank the window, and started probes. Each probe made senders wait, which kept the limits on.

**Fix.** A standing queue delays every append, and pauses do not. A tick has a queue only if none of its appends met the target. After a tick with neither a queue nor a waiting sender, the window does not shrink or probe for 300 ms,
and doubles if a stall makes senders wait. The limits then end by their idle timeout.

**Test.** `PausedHostShareTest`, also after a real overload. Its simulated p99 was 181, 208 and 194 ms, against 72, 79 and 75 ms without limits, and is now within 2 ms of those. At four times the load it was 2,136 ms against 86.

| Attempt | Outcome |
|---|---|
| The lowest latency of a tick, compared with 20 ms | A flood of many ranges queues in its sockets, so some appends beat 20 ms: light p99 382 ms at one of eight seeds. Few beat 7 ms. |
| An early second probe, which the third then replaces | One run of the cleaner disturbed both: light p99 up to 53 ms beside many connections. The first two now count as one. |
| The probe's lowest latency bounds its share of work | No gain with pauses, and a light p99 of 36 instead of 18 ms beside large batches. Removed. |

`AppendShareTest` depends on its seed, and unrelated changes had made two of its cases fail. The first probe overestimated the target, and the second followed up to 2 s later. It now follows within 0.5 s.
Beside many ranges, the light p99 at ten seeds was 17 to 97 ms, and is 15 to 29 ms. Five of 50 runs of five cases still reach the bound of 25 ms.

**Cost.** After a pause in a flood, its window cannot shrink for 300 ms. On replicas that never meet the target, as before, only the probes tell a stall from a queue.
