# A stop of all brokers discards an `acks=0` backlog

**Status:** fixed

**Found by:** The model-run `acks=0` check.

**Symptom:** After `cluster stop`, about 21,000 of 50,000 flushed records were lost, and the stop took a minute. A rolling restart lost none.

**Cause:** Each broker waited only for its own producers. Brokers without a backlog exited first, so the one with a backlog lost its followers and its shards' quorum.

**Fix:** From SIGTERM until its drain ends, a broker reports `producer_drain_pending` in its status. After its own drain, `PeerDrainBarrier` polls the live brokers
that are not active, and the broker keeps serving until none reports it, at most until 50 s after SIGTERM. Earlier releases neither report the field nor wait.
If a shard or the cluster's segments have a quorum only with brokers that are not active, the barrier also polls the active ones. They report requests that are delayed, and
drain the connections that a write quota delays.

**Failed attempts:** The first fix polled no active broker. With the leader's stop 5 s late, two real runs lost about 29,000 records. Polling them at every stop was rejected,
because one saturating producer would add 50 s to each stop of a rolling restart.

**Cost:** Brokers whose stops overlap exit with the slowest of them, whether or not they share data. Each sends a status request to each of the others.
Without a backlog, a simulated stop of nine brokers takes 2.75 s instead of 2.71 s.

**Limit:** A backlog that takes more than 50 s to store is still cut off.

**Test:** `KafkaForwardingTest.storesBacklogWithoutAcknowledgementsIfAllBrokersStop` stored 385 to 1,114 of 4,001 records without the fix.
The original reproduction now loses nothing, and stops in 8 to 10 s.
`storesBacklogWithoutAcknowledgementsIfOtherBrokersStopFirst` stored 1,434 without the polls of active brokers. The real run with the late stop now loses none of 60,000 records.
