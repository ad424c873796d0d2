# The first comparisons of 0.4 with 0.3

The link, the pacing and the store were each measured on a busy host. These runs measure them together, on an idle 32-core AMD EPYC machine, alternating with `2d039fad` three times.
No run had a failed append or a violation. Phases last 8 s, and CPU time includes the compilers.

## Three brokers on four cores

`teams` with 3 teams. The launcher gives each broker one core. A cold 6 s at 300,000 records/s is followed by three phases at 60,000, one at 300,000 and one at 60,000. The rows for 60,000 are the third phase.
The Kafka producers of `dev/producer-benchmark` ran afterwards; the figure is their third round.

| Figure | 0.3 | `d9ab1ddf`, rounds of up to 8 ms | `0380fe04`, rounds of up to 1.5 ms |
|---|---|---|---|
| 60,000/s: broker cores | 2.57, 2.46, 2.54 | 1.26, 1.74, 2.20 | 1.97, 1.86, 2.02 |
| Acknowledgement p50, ms | 6.1, 5.8, 5.9 | 15.9, 20.2, 23.6 | 5.6, 5.4, 5.6 |
| Acknowledgement p99, ms | 11.8, 12.3, 11.1 | 27.5, 34.6, 44.3 | 9.8, 9.3, 10.8 |
| End-to-end p50, ms | 21.5, 21.1, 21.2 | 19.2, 24.3, 29.7 | 12.6, 12.0, 12.8 |
| The first phase's acknowledgement p99, ms | 36, 14, 19 | 43, 38, 171 | 35, 34, 33 |
| 300,000/s: broker cores | 3.63, 2.82, 3.04 | 3.33, 3.25, 3.27 | 3.62, 3.57, 3.61 |
| Acknowledgement p99, ms | 721, 537, 725 | 111, 1,589, 1,696 | 54, 42, 45 |
| Cold start, thousand records/s | 98, 177, 198 | 177, 202, 107 | 177, 171, 188 |
| 1 synchronous producer, p50 in ms | 4.10, 4.08, 4.08 | 0.63, 1.20, 0.75 | 0.70, 0.63, 0.67 |
| 8 of them, records/s | 1,953, 1,955, 1,978 | 6,644, 3,613, 3,202 | 6,517, 6,681, 6,442 |
| 8 threads on one producer, records/s | 2,668, 2,630, 2,612 | 1,753, 1,105, 1,537 | 7,878, 8,337, 8,889 |

The middle column is from an earlier series, whose third run had steal time. 0.3 had the same figures there, except at 300,000: 3.50 to 3.69 cores, and a p99 of 55 to 549 ms.
0.3's synchronous producer has about 1 ms on brokers with more cores, so its row overstates the usual gain.

## Six brokers of two cores

`teams` with 6 teams at 120,000 records/s. A rack is killed halfway through the phase.

| Figure | 0.3 | `0380fe04` |
|---|---|---|
| Broker cores | 5.29, 5.71, 5.33 | 4.60, 4.47, 4.50 |
| Acknowledgement p50, ms | 4.6, 4.9, 4.6 | 5.9, 5.8, 5.8 |
| Longest stall, ms | 455, 432, 436 | 373, 305, 358 |
| p99 of the cold 20 s, ms | 442, 485, 432 | 647, 688, 506 |

## Decision

Rounds of 8 ms reached half of 0.3's CPU time in the best run, and broke the limit of 25 ms on the p99 in all three. That limit defines the sustained rate, so the shorter rounds stay.
**Half of 0.3's CPU time is missed:** it is 0.77 of it at 60,000 records/s, and no less at 300,000. The warm-up has a longer p99 than in 0.3.

The wrong guess was that the pacing's own runs were representative. They had an acknowledgement p50 of 6.4 ms, but did not use the brokers of one core that the launcher starts here.
