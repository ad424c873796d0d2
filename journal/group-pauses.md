# What Kafka clients wait for when a range moves

## Problem

Groups survived planned moves, but librdkafka sometimes repeated a record, sarama paused for 2 to 4.5 s, and all libraries sometimes paused for more
than the limit of 1 s. `dev/check-group-moves` now also prints the longest append, which tells a stall of the writer from one of a reader.

## librdkafka repeated records

After each new epoch, it asks for the end of the old one, and seeks back if its position is above the answer. It uses the position of its last metadata
update, which can be later than the request. The answer was the commit offset at the request, and a fetch in flight on the same connection could pass it.

With `segment.ms=1000` and `topic.metadata.refresh.interval.ms=5`, four consumers of 2.14.1 each read about 40,000 records across 168 epochs in 30 s.

| Answer | Repeated records |
|---|---|
| The commit offset | 57 |
| The commit offset after the connection's earlier fetches | Not built. A fetch from a follower, or one sent just after the request, could still pass it. |
| No end, unless the epoch is of a deleted topic (chosen) | 0 |

The shard now reports a topic's first epoch, because a first segment with a later epoch could also mean retention. The cost is that a position beyond the end
gets `auto.offset.reset` instead of the end. Since offsets are never reused, the answer needs no leader. That removed a refusal after which librdkafka waits 500 ms.

## sarama's backoff

Every error of a fetch and every closed connection costs it `Consumer.Retry.Backoff`, by default 2 s. In release 1.22, that timer is the only way to another broker.

| Option | Assessment |
|---|---|
| The former leader keeps serving, by forwarding | Not built. A broker that stops cannot, so it only postpones the pause, and doubles the traffic meanwhile. kafka-python's iterator repeats records when two brokers answer for one offset. |
| Name the new leader as the preferred replica, without an error | Chosen. From release 1.61.1, sarama follows at once. Earlier ones sleep as before. |
| Reset sarama's connections when the process exits | Chosen too. It drops an idle connection only if the socket has an error. After a FIN, its next fetch there would fail. Not measured alone. |

Longest pause in a graceful rolling restart of three brokers, with default backoff:

| Release | Kafka 4.4, one run | Seglog |
|---|---|---|
| 1.22.1 | 4.1 s, otherwise 2.1 s; it also rebalanced | 4.0 to 4.2 s |
| 1.62.0 | 2.2 s | 0.4 to 0.7 s; 1.0 s once on a busy host; see below |

The check therefore allows release 1.22 its two backoffs, and holds it to 1 s with a backoff of 100 ms. No distribution has 1.62; it was built
from its source, without its compression codecs. In two of five restarts with ten members, one member still paused for 2.4 s. The one that was logged was a race in the client: a
coordinator lookup closed a stale connection just after a partition had chosen it. The same race failed one of seven full runs, which have four such members.

## librdkafka's reconnect backoff

In two of four runs, a member paused for 3.0 and 3.6 s after a killed broker had returned. Its debug log showed one Metadata request that it retried on the dead broker, at
intervals that grew to `reconnect.backoff.max.ms`, 10 s. It forgets such a broker only if it refreshes its metadata after the broker was declared dead.

Omitting suspected brokers from Metadata was not built: librdkafka and sarama would disconnect from healthy brokers on every false suspicion. Balancing instead gives a
restarted broker no leaders for 10 s. New brokers are not delayed, since no client has dialed them.

## Stalls of the writer

The pauses that hit all libraries at once equal the longest append: 0.7 and 0.8 s in two of about ten runs on an idle host, otherwise at most 0.33 s. Both times a broker had just started. Its first group stopped its
control loop for 430 to 580 ms of class loading. A thread now does most of that at the start, which leaves 140 to 175 ms. That was a wrong guess at the cause, or not all of it: the next four runs had
longest appends of 785, 348, 131 and 36 ms when brokers were added. The last of them also had newer balancing. The cause is [the first range that a cold broker leads](move-cost.md#the-first-range-of-a-new-broker).

## aiokafka after a shard outage

A leader without metadata for a topic assigns nothing, and kept that view for 5 minutes. It refreshes only when a connection closes, so the coordinator closes the heartbeat
connection, at most three times per assignment, since an assignor may omit a topic on purpose. Three groups that subscribed during an outage read nothing for 25 s after it
before the change, and resumed after 5 to 6 s with it. A first attempt did not reproduce the fault, because `start` waits for topics that were subscribed before it.

## Found by reading

| Finding | Change |
|---|---|
| A validation for an unavailable shard waited 1.5 s each time, and the connection's fetches of other topics behind it (G4). | It fails at once, like a lookup. |
| Each group with a KIP-848 pattern listed all topics of the cluster every 30 s. | It lists the pattern's literal prefix. Patterns without one, or with alternatives, still list all. |
