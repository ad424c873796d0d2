# A stampede of 10,000 clients on one small broker

## Problem

After the leaders of a hot range and of its shard go silent, all clients connect to one follower. At 1,000 small brokers, release 0.4 needed 8.0 to 10.2 s with native clients and 11.5 to 17.6 s with Kafka clients, against a target of 3 s.

## Where the time went

| Phase | Native | Kafka |
|---|---|---|
| Until the clients start | 0.2 s | 0.2 s |
| Detection | The client leaves its leader after 0.6 to 0.7 s of silence. | Metadata requests wait for the election and the seal. |
| The shard answers again, at 1,000 brokers | 1.2 s | 1.1 s |
| The rest | The follower accepts, appends and answers. Each waiting client pinged it every 300 ms, and those still queued left when the old leader resumed. | Clients time out after 2 s. In one run the new leader handled only 1,052 Produce requests in 7 s, and 640 of those got the error of a request that is abandoned during its lookup. Its host's packet counts fit about 5,000 discarded connections per second. |

The profile of the new leader is flat: socket writes take 22 to 25%, accepting 13 to 15%, the collector 7 to 11%, and the announcement of three brokers 6%. A broker's first Kafka producers also cost 600 compilations.
The limit is about 0.9 s of detection plus 10,000 times the CPU time per client, divided by the loop's share of a core. For 3 s at a quarter of a core, that is 50 µs per client.

## Method

Nine small brokers ran on one shared, busy host. The two followers of the hot range shared one core with two spinning processes, the five bootstrap brokers had a second core, and 5,000 of the scenario's clients had two more.
The bootstrap core saturates, which it does not at 1,000 brokers, and equal runs differ by up to a factor of 3. Packet and request counts are therefore more reliable than times. CPU times include the broker's background work during the run.

## Result

Three runs each, alternating, of 469efa50 and of 5a50de9f. The newer build also has the other changes between those commits.

| | Native, before | After | Kafka, before | After |
|---|---|---|---|---|
| The last client appends, s | 4.6; 5.4; 5.3 | 4.9; 4.1; 4.4 | 4.6; 13.4; 10.2 | 5.8; 7.1; 7.0 |
| CPU time of the new leader per client, µs | 222; 288; 254 | 236; 182; 210 | 250; 772; 580 | 264; 372; 358 |
| Packets of a connection at the new leader | 12.1; 16.2; 11.6 | 5.7; 5.3; 5.9 | 8.6; 11.4; 9.4 | 7.9; 8.5; 8.5 |
| Connections opened per client, to any broker | 2.5; 2.4; 2.5 | 2.6; 2.5; 2.7 | 1.5; 4.5; 3.3 | 1.5; 2.0; 2.0 |
| Produce requests that were refused or abandoned | | | 640; 896; 768 | 0; 0; 0 |

The first pair of runs shows no gain in time. With all changes, [1,000 brokers](hosts-0.5.md) took 7.5 s for native clients and 7.8 s for Kafka's. At 1,000 brokers, one run with the first two changes below, and unrelated ones, took **3.8 s** with native clients, from 8.0 s on the same hosts. Kafka's clients, which those two do not affect, took 15.9 s.

| Change | Its own effect | Cost |
|---|---|---|
| A client pings its leader's follower only after 6 s. | 12 packets per connection became 8. | A follower that gossip has suspected for 1.5 s is left without a ping. |
| A connection that waits to be accepted is kept when the old leader returns. | In `SubstituteLinkTest`, one append is sent instead of two. | If only the path to that follower fails after the TCP handshake, the client waits up to 8 s although its leader is back. |
| A reply shares the write of its broker announcements. | 2 writes per client became 1. | None |
| The connecting side ends the TCP handshake with its first bytes. | 0.5 to 0.9 packets fewer per connection. No test covers it. | A connection that sends nothing is accepted up to 200 ms later. |
| The accept batch, 32 to 512, follows the iteration time. | With 128, a cold loop was silent for 500 ms, and its followers took over in 2 of 5 runs. That became rare, but was seen once more. | Other traffic of that loop sees iterations of 100 ms. |
| After a collapse of the accept queue, the listen backlog follows the admission rate. | **Not shown by itself:** 15.6 and 12.4 s with a fixed limit, 15.8 and 7.9 s without. Its reason is the run at 1,000 brokers above, whose collapse one host did not reproduce. | Excess attempts, also those of brokers on the native port, wait for a SYN retransmission. |
| A new Kafka connection uses an id that its leader looked up within 5 s, and submits the batch again if that is deleted. | 100 connections make under 10 shard reads instead of 100. Abandoned requests fell from 2,865 to 0, and the time from 7.8 s to 7.4, 5.3 and 4.6 s. | One copy of the first batches. A leader that has missed the deletion of a recreated topic can give a retriable error, which the lookup avoided. |
| Metadata requests that await a successor share one lookup per 50 ms. | 100 requests make under 300 lookups instead of 2,674. | None |
| A paused connection gets heartbeats only once a frame waits, and the append throttle pauses none that awaits one batch. | Together, 7 to 11 writes per client became 1, and 8.5 to 9.7 s became 4.1 to 4.9 s. The throttle was new; fair shares caused such heartbeats in 0.4 too. | A paused connection reads once more. |

## Tried and rejected

| Option | Result |
|---|---|
| Lower compilation thresholds for Kafka's classes in the training run | 11.2 and 7.9 s against 13.9 and 7.1 s. The JVM compiles a trained method only once its classes are initialized, which is at the first Produce. |
| An accept batch of 24 to 128, for iterations of 50 ms | The fixed work of an iteration left too little for connections. |
| A standby connection of each producer to the recovering follower | On paper. It moves the accept and TLS out of the failover, but idle connections fill `connections.max`, a moved range makes them useless, and Kafka's clients have none. |
| Forwarding through each client's bootstrap broker | On paper. The new leader would have 1,000 connections instead of 10,000, but native appends need a forwarding path with permissions and quotas, and the clients must still connect later. |

A wrong guess was that the loop's CPU time per connection set the 10 s. At 1,000 brokers the new leader appended over 3,000 records in its best seconds; the clients' pings and reconnections took the rest.

## A paused quorum

If the shard's leader also follows the hot segment, the two paused brokers are a commit quorum, and [no seal is safe](bugs/k21-stampede-lasts-whole-fault.md). The range still waits for one of them.
Its native clients no longer ping the remaining follower, and Kafka's share their lookups for the first 1.5 s. After that they poll at their own backoff.

## What stands in the way

- **One loop accepts all connections,** at 0.15 to 0.24 ms for a native client and 0.26 to 0.37 ms for a Kafka client, with only the first compiler tier. No part of that exceeds a quarter.
- **A Kafka client with a timeout of 2 s** loses its position in the queue once, unless all clients are served within that time.
- **The lookup p99 of another topic** was 208 and 381 ms at 1,000 brokers, against a target of 50 ms. Appends had a p99 of 668 and 383 ms there before the fault, so the hosts set it. The shard's voters served under 2,000 reads in the runs of 0.4.
- **Each idle Kafka connection sends a keepalive probe every 2 s,** for the detection of delayed admin changes. That was not changed.
