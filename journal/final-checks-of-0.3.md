# The last checks of 0.3

They ran on one 32-core machine. The only later change to the product lowers the heap beyond `state.bytes` from a quarter to a tenth; the rows marked "final" include it.

| Check | Commit | Result |
|---|---|---|
| The 99 scripts of the bugs of 0.2 | a196330c | 98 passed. `kafka-duplicate-after-five-refusals` [no longer fits its fix](bugs/kafka-duplicate-after-five-refusals.md), and stops with a harness error. |
| Six histories of the model-run core check, with new seeds: mixed faults, power loss, journals, membership, disks and planned changes | a196330c | No violation |
| Rolling upgrades under load from 901cf7b and 6dd1e1fb, each followed by a kill of all brokers | a196330c | Nothing lost or duplicated |
| `bin/check-group-moves`, `bin/ecosystem-suite` | a7658763 | Passed |
| `bin/audit-promises --seed 9103` on 15 cores | final | No violation |
| `bin/audit-promises --seed 770109 --rate 5000` on 15 cores | final | One violation: Kafka's Java consumer threw from `poll`, as in [K12](bugs/k12-consumer-libraries-in-failover.md). |
| 6,000 seeds from 62,000,000 | 78e0d68e | All passed |
| 1,500 seeds from 63,000,000 | a196330c | Two made no progress; neither lost a record or gave a wrong answer. |

| Seed | Cause |
|---|---|
| 63001090 | Two of four brokers were drained, a third was lost, and both drains were repeated. They wait, and say that a broker must be added or activated. The simulated operator activates no broker while its drain is pending. |
| 63001491 | It also fails at 36100652. Status keeps reporting a failed disk. Bad sectors had hit both catalogs and the origin marker of an empty store, so `DiskProbe` probably found none of its three files readable. That was not confirmed. |

[Promises checked](promises-checked.md) has the results by promise, from before the last fixes. [The cost](cost-of-0.3.md) has the speed.
