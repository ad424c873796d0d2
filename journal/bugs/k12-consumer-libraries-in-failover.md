# K12: two consumer libraries misbehave in a failover

**Status:** in 0.4, shared with Kafka (W12 of [the known losses](../known-losses.md)). In 0.3, open.

**Found by:** the project's own journal and test runs.

**Symptom:** The iterator of kafka-python 2.3 repeats up to 11 records at leader changes. Kafka's KIP-848 Java consumer can throw "Cannot set a new position"
from `poll`, after it has advanced other partitions (audit seed 8400).
That also failed `GroupMoveTest.keepsGroupsThroughRollingRestart` once, on a busy host. The test is unchanged, so it can recur.

**Cause:** By their sources, both are races in the clients. The iterator accepts responses of the old and the new leader for one offset. The Java consumer's
background thread invalidates a position that `FetchCollector` is about to set. See [group-handover.md](../group-handover.md) and
[promise-audit.md](../promise-audit.md).

**Fix:** None in the broker. The Java race also shows on two brokers of Apache Kafka 4.4.0: 30 exceptions in 234 rounds of leader changes of 16 partitions, with `max.poll.records=1` and
`metadata.max.age.ms=200`. A run with their defaults had none in 222 rounds.

**Failed attempts:** None was built. By `SubscriptionState.validatePosition`, every leader change invalidates a position that has a leader epoch. Advertising an old OffsetForLeaderEpoch skips that only for
a leader to which the client is connected. Omitting the epochs avoids it, but a consumer without them can skip records of a recreated topic, which is worse. kafka-python's race was not attempted.

**Cost:** None.

**Test:** None yet. No response of a broker is wrong, and the races are inside libraries that the simulator does not run.
