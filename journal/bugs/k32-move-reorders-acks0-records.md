# A planned move reorders an `acks=0` producer's records

**Status in 0.3:** fixed for a producer that stays on its connection, and for one that follows a move while its backlog is being forwarded. A direct batch that arrives before the first forwarded one still overtakes it.

**Status in 0.4:** A limit (W11 of [the known losses](../known-losses.md)).

**Found by:** The project's own journal, documents or test runs.

**Symptom:** librdkafka's records were stored out of order in 1 of 12 partitions.

**Cause:** Each redirected batch was retried on its own, and the first one ended the connection, so the producer's new batches raced with the backlog.

**Fix:** `RetryQueue` sends a range's batches in rounds, in arrival order. The connection ends only after 100 ms without a request.
A forwarded batch names its producer by host and client id, and bounds its own age. The leader's `ForwardOrderGuard` delays that producer's direct batches until none has been forwarded
for 0.3 to 2 s, for at most 20 s. A forwarded batch that is newer than a delayed one shows that two producers share the name, and ends the delay.

**Failed attempts:** The guard is no complete fix, and none exists: the batches have no sequence, and an earlier one may still be in the network when a later one arrives. It also does not
order two connections that are both forwarded. With librdkafka, a restart and a decommission on an overloaded host, 8,946 of 257,400 records were overtaken without the guard, and
2,499 of 253,800 with it. Those were not traced. A shorter run with the guard had none of 109,800.

**Cost:** A producer that is never idle uses two hops until its periodic metadata refresh, or until the former leader stops.
A producer that changes brokers is delayed once by 0.3 to 2 s beyond its backlog. One that shares its host and client id with a saturating, forwarded producer is delayed once by up to 20 s.
`ForwardAppend` has two more fields.

**Test:** `KafkaForwardingTest.keepsConnectionAndOrderOfBusyProducerWithoutAcknowledgementsAtMove` failed without the fix, at the early disconnect.
`keepsOrderOfProducerWithoutAcknowledgementsThatChangesBrokers` shows the open case, and is expected to fail.
`keepsOrderOfProducerWithoutAcknowledgementsThatFollowsMove` failed without the guard.
