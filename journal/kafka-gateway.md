# One gateway for Kafka clients without a software name

## Problem

KafkaJS omits from a retry every broker that has answered the same `send`, also if that broker now leads the failed partitions. With 16 producers and one killed broker, 24 of 52,776
acknowledged records were missing on 0.3. Kafka loses records in the same way. KafkaJS also rejoins its group at each `NOT_LEADER_OR_FOLLOWER`, and then resolves `latest` again. Seglog moves
leaders without any fault, so an added broker made four groups skip 1 to 42 of 240 records each.

0.3 answered each symptom with a rule that first had to guess the library. It had four definitions of KafkaJS, and one of them read the client id, so setting that changed delivery semantics.

## Who uses the gateway

Read in the libraries' sources:

| Library | Software name |
|---|---|
| KafkaJS 2.2.4 | Never. Only its first connection sends ApiVersions. |
| aiokafka, kafka-go | Never: their newest ApiVersions is 2. |
| kafka-python | Since 2.1.3. In 2.2.15, later connections reuse the first one's version and send no request. |
| sarama | Since 1.30 if `Version` is at least 2.4, which is not the default. Since 1.46, always. |
| franz-go | Since 2020 |

I first expected the name to decide alone. A kafka-python client would then get real leaders on one connection and a gateway on the next, so its name counts as none.
sarama 1.30 to 1.45 sends its name concurrently with its first request. If it loses that race, it gets the gateway once, and then `NOT_LEADER_OR_FOLLOWER` there. I did not provoke that.

`ClientProfile` holds every behavior, and `ClientLibrary` the one definition of each library. The client id remains in one test: whether an oversized listing for Java omits partitions or replica lists.

| Key of the hash | Assessment |
|---|---|
| The broker that is asked | Rejected: KafkaJS asks a random broker for its coordinator. |
| The topic | Rejected: a `send` to two topics would have two brokers again. |
| Address and client id | Chosen. Nothing else is common to a client's connections. Clients of one host with a default id share a broker, which the manual says. |

Any broker serves any such client, so brokers need not agree, and NAT that gives a client several addresses only makes it move more often.

A listing of all topics is encoded once and shared. A scan for each gateway would multiply its 2.4 s at 400,000 topics by the broker count, so one scan is copied for each gateway, with its leader ids overwritten.

## Reads

| Option | Assessment |
|---|---|
| Poll the leader's end every 100 ms | The prototype. It adds 50 ms on average, and a request per idle partition. Not committed. |
| The native subscription | Rejected on paper. It pushes batches whether or not a Fetch waits, so the gateway needs a buffer, an overflow path and a second way to read. It carries neither start offsets nor the topic's first epoch. |
| One long poll per partition | Rejected on paper. A thousand answers can arrive at once, and a channel stops reading at 4,096 unanswered requests. |
| Push the commit offset, and read on demand | Chosen. `RangeCursor` already bounds uncached reads, and a paused consumer costs nothing. The price is one round trip after each notice. |

A failure is hidden for 10 s, because any error makes KafkaJS drop the whole response and rejoin. After that the client gets it, so an unavailable partition is never silent.

Two mistakes of the first version:

- It found routes only through the shard, as forwarded appends did. A gateway without a replica could then not read an active segment in a shard outage, which direct clients can. Both now share one route cache and the replicas' hints.
- The notice waited for a paced round, and the read's result for another. See the 120-partition column below.

## Groups

KafkaJS must fetch its offsets and list its ends on one connection, for the [stored starts](start-positions.md). Its gateway is therefore its coordinator, and passes on the Kafka request itself.
That replaced the forwarder for its commits, and the rule that tied a member to the broker of its join.

I first named the gateway for every FindCoordinator version. Libraries with versions 0 and 1 gain nothing from that, and tools use those versions to find the real coordinator. They now stay direct.

A delayed commit must not overwrite a later one, which the coordinator decides by the start of the client's connection.

| Option | Result |
|---|---|
| Send the connection's age | Rejected on paper: a message that is delayed between the brokers would look newer. |
| Convert the start with one clock reading of the coordinator | Chosen. The error is always toward the past. |
| Trust a connection's first commit at a new coordinator, as for direct clients | Failed: `refusesCommitOfEarlierConnection` stored 5 over 10. A direct client's old connection ends at the old coordinator, but a gateway follows the move. |
| Trust it up to 500 ms after the connection's last response | Chosen at first, and replaced in the [independent check](#independent-check). It missed a client that changes its gateway faster than that. |

## Leaving a gateway

The first version answered fetches and heartbeats of a stopping gateway with errors. KafkaJS then moves at once, but by a rebalance, which a graceful restart must not cause. It now closes the fetch connection instead.
The cost: a KafkaJS member keeps heartbeating to the stopped broker, and reads nothing until that returns. 0.3 did the same with the broker of its join.

`dev/check-group-moves` then showed 5 rebalances of sarama 1.22 in a rolling restart. A former coordinator now forwards its commits, so the member stayed there after its group had moved. That broker held no group,
and exited at once, without the two commit intervals that sarama needs to move. A forwarded commit now starts the same wait.

A second run shared its four cores with two other clusters, and appends took up to 5.9 s. Seven results were outside their limits, and kafka-python rebalanced in the decommission. I did not establish that cause,
but its heartbeat could be repeated for as long as its session timeout, so only KafkaJS now gets 10 s. A third run, alone, had no result outside its limits, with kafka-python 2.3, aiokafka 0.10 and sarama 1.22.
The first two also showed 1 to 11 repeated records of kafka-python's iterator when its gateway changed. kafka-go, franz-go and a current sarama were not run.

A gateway also makes its clients depend on links that direct clients never use. Relaying through a third broker would need its own path for appends, watches and group requests. Instead, a gateway
that cannot reach a live broker says so in gossip, and sheds its clients as in a drain. If nobody reaches one broker, all others would do so in turn, hence the limit of two thirds.

Four brokers, with KafkaJS 2.2.4 and kafka-python 2.0.2 and 2.3.0 on each as gateway. Each client sent 20 records a second and read them in a group; one run on a loaded host. No acknowledged record was missing.

| Event | Longest pause of a producer | Of a kafka-python consumer | Of a KafkaJS consumer | KafkaJS rejoins |
|---|---|---|---|---|
| Restart | 0.4 s | 0.3 s | 10.9 s on that gateway, otherwise 0.3 s | 0 |
| Added broker | 1.2 s | 1.2 s | 0.9 s | 0 |
| Drain | 0.7 s | 0.7 s | 4.9 s on that gateway, otherwise 0.8 s | 0 |
| Kill | 1.0 s | 3.0 s | 12.8 s on that gateway, otherwise 2.5 s | 1, with 8 records delivered again |

One kafka-python 2.3.0 client also received one record twice; I did not establish whether its producer or its consumer repeated it.

## Cost of the hop

[The manual](../docs/using/kafka-gateway.md#cost) has the method and the final figures. The host's load average was 37 to 100 on 32 cores, so only differences beyond the ranges mean anything.
The hop cost about a fifth more broker CPU for each byte, and a fifth to a quarter of one consumer's catch-up rate. It did not measurably change the acknowledgement latency or the produce rate. The comparison is of whole releases,
so it includes the other changes of 0.4. Loopback hides the network's round trip; I did not measure across hosts, or with other libraries.

The first version, whose reads waited for two paced rounds:

| | 12 partitions: direct (0.3) | Gateway | 120 partitions: direct (0.3) | Gateway |
|---|---|---|---|---|
| Acknowledgement p50, ms | 1.8 (1.8-1.9) | 2.5 (2.4-2.7) | 2.3 (2.1-2.3) | 2.9 (2.5-3.8) |
| Acknowledgement p99, ms | 7.0 (6.3-8.3) | 10.3 (8.2-10.4) | 9.4 (9.2-9.8) | 13.6 (9.4-15.2) |
| Delivery p50, ms | 2.0 (1.9-2.1) | 3.8 (3.7-4.2) | 2.7 (2.5-2.7) | 8.2 (8.1-8.3) |
| Delivery p99, ms | 7.2 (6.6-8.6) | 11.8 (10.3-12.2) | 9.9 (9.6-10.2) | 18.1 (14.4-19.6) |
| Produce, MiB/s | 69 (63-78) | 54 (54-61) | 48 (45-50) | 52 (48-59) |
| Produce, broker CPU s/GiB | 14.2 (12.5-14.8) | 17.7 (16.4-19.1) | 21.1 (19.1-21.3) | 22.4 (21.1-23.4) |
| Fetch, MiB/s | 331 (329-347) | 204 (182-219) | 225 (220-236) | 177 (172-219) |
| Fetch, broker CPU s/GiB | 5.3 (5.1-5.7) | 6.8 (6.7-7.8) | 4.6 (4.4-4.7) | 5.2 (4.6-5.2) |

Sending a read's result in the round that started it halved the delivery p50 at 120 partitions, from 8.2 to 4.1 ms. The rest is the 4 ms round of a large session; three direct sessions of 40 partitions each stayed below its threshold.

## Two changes beside the gateway

`PositionTracker` refused any offset within a connection's last read of a deleted topic. A kafka-python consumer that sought there received 0 of 420 records, and now receives all. Without the tracker, a consumer without a group or
leader epochs keeps its offset in a recreated topic on its old connection too, as on Kafka. Each reopened partition with unread records now also confirms the leader, which a remembered position used to skip.

A Fetch with `min_bytes` or `max_wait_ms` of 0 was complete before its first read, in 14 and 18 of 20 attempts. Through a gateway every read is asynchronous, so it would never have returned a record.
It now waits for pending reads, but only once and for 500 ms for each partition, so that an unavailable shard delays no others.

## Tests

Each part was disabled, and these failed:

| Disabled | Failures |
|---|---|
| The wait for pending reads | 4 cases of `returnsStoredRecordsToFetchThatDoesNotWait` |
| The hiding of failures | 3 cases of `hidesChangeOfLeader`, and `readsActiveSegmentAtNewGatewayWhileShardIsDown` |
| The avoidance of cut links | `sendsConsumerAwayFromGatewayThatCannotReachLeader` |
| The order of commits after a move | 2 cases of `refusesCommitOfEarlierConnection` |
| The wait of a stopping gateway | `keepsStoppingGatewayUpUntilMemberCanHaveMoved` |
| The disconnect in a minority | `disconnectsGatewayClientOfMinorityThatAsksAgain` |

Replaced tests:

| Test | Replacement |
|---|---|
| `ForwardedCommitTest` | `GatewayGroupTest`. A commit or leave at an earlier broker still has no effect, but gets a retriable error or a disconnect instead of `REBALANCE_IN_PROGRESS`. A decommission refuses the heartbeat instead of the commit. |
| Four `resets...` tests of `StaleReadTest`, of which one was expected to fail | Deleted with the tracker. `refusesFetchThatWaitsWhileTopicIsDeleted` and `servesSeekIntoLastReadOfDeletedTopic` state the new behavior. |
| `reportsNoPartitionErrorToKafkaJsIfRangeHasNoLeader` | It expects a running gateway instead of the leader id -1. |
| `ClientLibraryTest` | `ClientProfileTest` |

The simulated client used to send "unnamed", "kafkajs" and "aiokafka" as software names. It now sends none for them.

## Independent check

A model that wrote none of the gateway ran this check.

### A delayed commit overwrote a later one

`refusesCommitOfEarlierConnection` failed without its 1 s wait. The hole was also wider than 500 ms: a response to a delayed heartbeat made an abandoned connection trusted again, after a drain and after a crash.

| Option | Assessment |
|---|---|
| Drop only the 500 ms | Rejected on paper: the heartbeat case stays, and pipelined commits fail in each move. |
| Pass the order to the successor in `LOAD_GROUP` | My first plan. The successor loads the group from the shard for any request, so the message can come too late, and a crash sends none. |
| Store the connection of the last commit with the member | Chosen. It costs one write of the group for each connection that commits. It replaced the timeout, the gateway's own order and the retriable first refusal. |

A converted start is too early by the delay of the clock reading, so it could not fence an older connection to another gateway either. The time of a connection's first admitted commit now does.

Not covered: a member that has only committed directly, and whose first commit through a gateway is delayed beyond such a commit and a move. That needs one client on both routes, which only the race of sarama 1.30 to 1.45 allows.

### kafka-python 2.3's admin client

`list_topics` and `delete_records` raised `ValueError: 31 is not a valid ACLOperation`; the first did so on 0.3 too. The client asks for authorized operations, which Seglog omits. Reporting an empty set would be a wrong answer,
and the real set differs by principal while a listing is encoded once. Its 2.x releases are therefore offered the versions before that field.

### What held

One run each, on a loaded host.

| Run | Result |
|---|---|
| KafkaJS: offsets, deleted records, group descriptions, resets and deletions; six groups, four with a `rackId` | Each read exactly the records above the trim, and after a recreation the 900 new ones. |
| kafka-python 2.3 and aiokafka 0.10: a trimmed topic, commits, admin calls | Correct after the fix above |
| A compacted topic, three KafkaJS groups | 1,022 of 3,600 records, in order, with the last value of each key |
| 60 KafkaJS groups on one gateway of 96 MiB, each 46 MiB behind | All complete and in order in 16 s |
| Eight KafkaJS groups, one of four brokers paused for 8 s | No record missing or repeated, and no rejoin |
| The same with a kill | No record missing. Three groups paused for 18 to 22 s, and repeated 16 to 32 records. On 0.3, five groups stopped, and had not resumed after 32 s. |
| Two more kills | One of eight groups had not resumed after 32 s. In a 50 s run, three of 24 restarted after 9 to 13 s, joined after 30 to 33 s, and caught up. I did not trace the time between those two steps. |

Authorization by name, by id and from a route hint was only read in the code. Cut links ran only in the simulator.
