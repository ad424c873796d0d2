# The promises after the known losses were closed

A model that wrote none of the changes ran these checks on a busy host, on commits up to 1afa7c97. This page is compiled from its logs. It is no check by promise, and judges no time bound.

| Check | Runs | Result |
|---|---|---|
| Recorded histories of native, Java and librdkafka clients under faults | Seeds 401 to 403 | No violation. The longest append took 66 s. |
| `bin/fault-suite` | Seeds 411 and 412 | No violation |
| `bin/simulate` | 1,000 seeds | No failure |
| `bin/audit-promises` | Seed 421 | **`WRITERS_RECOVER` failed in 5 of 5 checks**, for native and Kafka writers with timeouts of 1 and 3 s. No other rule was violated. |
| The same seed on 0.3, and on a later build | One each | No violation, but neither run reached a check of that rule, so they explain nothing. |
| Topic churn with faults on small brokers, once with security | Two of about 4 minutes | No exit. When idle, the live heap exceeded the accounted one by 11 to 14 MiB, and up to 924 fences remained. |
| A burst of topic creations beside 5,000 records/s | One | It took 6.8 s, and no append failed. |

The failure of `WRITERS_RECOVER` is not explained. Release 0.3 had it on overloaded hosts, but [only for Kafka writers](open-leads.md#from-the-model-run-checks-of-3755c5ad-and-its-fixes). It needs runs on an idle host.
