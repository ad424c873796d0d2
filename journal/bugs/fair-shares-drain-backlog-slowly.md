# After a short overload, the limits held a team at its offered rate

**Found by** running `AppendShareTest.drainsBacklogOfBusyTeamAfterShortOverload` at other seeds. Two seconds after the overload, a team's median latency was 44 ms, against a usual maximum of 24.

**Cause.** The target takes the capacity from the broker's peak rate. This broker had never been saturated, so its peak was the offered load, and the probe's latency counted as work. The window stayed at 48 to 76 KiB,
which admitted 22 MB/s on disks of 50 MB/s, with 20.5 offered. Nothing ever tried a larger one.

**Fix.** `UnqueuedRateMeter` keeps the rate that the busiest tenant had in the last second without a queue. At the target latency, the window admits twice that, and through a stall of up to 100 ms it admits that rate. Without the latter, `PausedHostShareTest` had a p99 of 102 ms against 75 at one of six seeds; with it, at most 79 at eight. After the first probe, the window also starts at the size
that the probe allows, instead of growing from the minimum.

**Test.** That test failed at seed 4, and at seed 1 once [long queues were detected](fair-shares-miss-long-queue.md). It passes at seeds 1 to 24.

| Change | Share of its unlimited rate that a flood keeps, with syncs of up to 20; 60 ms, at eight seeds |
|---|---|
| Only the floor | 66 to 87%; 74 to 81% |
| Also the start at the probe's size | 80 to 89%; 77 to 84% |
| Also a third probe after 1 s instead of 2 | The same, so it was dropped |

Probing upward, as BBR does, was rejected by calculation: beside three floods, one interval with twice the window takes a light append from 19 to 38 ms.

**Cost.** A tenant that grows slowly into a flood can hold the latency at up to twice the target.
