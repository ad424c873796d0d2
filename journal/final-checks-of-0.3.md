# The last checks of 0.3

They ran on one 32-core machine. Two changes to the product follow a196330c: 27a19263 includes the lower heap beyond `state.bytes`, and no row includes [the fix of the disk probe](bugs/disk-probe-fails-empty-store.md).

| Check | Commit | Result |
|---|---|---|
| The 99 scripts of the bugs of 0.2 | a196330c | 98 passed. `kafka-duplicate-after-five-refusals` [no longer fits its fix](bugs/kafka-duplicate-after-five-refusals.md), and stops with a harness error. |
| Six histories of the model-run core check, with new seeds: mixed faults, power loss, journals, membership, disks and planned changes | a196330c | No violation |
| Rolling upgrades under load from 901cf7b and 6dd1e1fb, each followed by a kill of all brokers | a196330c | Nothing lost or duplicated |
| `dev/check-group-moves`, `bin/ecosystem-suite` | a7658763 | Passed |
| `dev/audit-promises --seed 9103` on 15 cores | 27a19263 | No violation |
| `dev/audit-promises --seed 770109 --rate 5000` on 15 cores | 27a19263 | One violation: Kafka's Java consumer threw from `poll`, as in [K12](bugs/k12-consumer-libraries-in-failover.md). |
| 6,000 seeds from 62,000,000 | 78e0d68e | All passed |
| 1,500 seeds from 63,000,000 | a196330c | Two made no progress; neither lost a record or gave a wrong answer. |
| 7,500 seeds from 64,000,000 | 27a19263 | Four made no progress, with the same cause as 63001491. |

| Seed | Cause |
|---|---|
| 63001090 | Two of four brokers were drained, a third was lost, and both drains were repeated. They wait, and say that a broker must be added or activated. The simulated operator activates no broker while its drain is pending. |
| 63001491 | Bad sectors in all files of an empty store counted as a failed disk. All five such seeds pass with the fix. |

[Promises checked](promises-checked.md) has the results by promise, from before the last fixes. [The cost](cost-of-0.3.md) has the speed.
