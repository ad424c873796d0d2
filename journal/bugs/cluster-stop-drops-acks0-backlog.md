# A stop of all brokers discards an `acks=0` backlog

**Status:** fixed

**Found by:** The model-run `acks=0` check.

**Symptom:** After `cluster stop`, about 21,000 of 50,000 flushed records were lost, and the stop took a minute. A rolling restart lost none.

**Cause:** Each broker waited only for its own producers. Brokers without a backlog exited first, so the one with a backlog lost its followers and its shards' quorum.

**Fix:** From SIGTERM until its drain ends, a broker reports `producer_drain_pending` in its status. After its own drain, `PeerDrainBarrier` polls the live brokers
that are not active, and the broker keeps serving until none reports it, at most until 50 s after SIGTERM. Earlier releases neither report the field nor wait.

**Failed attempts:** None. The first test also failed for a single stop, because the simulated client discards its unsent frames at the end of the stream.

**Cost:** Brokers whose stops overlap exit with the slowest of them, whether or not they share data. Each sends a status request to each of the others.
Without a backlog, a simulated stop of nine brokers takes 2.75 s instead of 2.71 s.

**Limit:** A broker cannot wait for one whose stop gossip has not yet reported when it exits. With the leader's stop 5 s late, two real runs lost about 29,000 records.
`storesBacklogWithoutAcknowledgementsIfOtherBrokersStopFirst` is expected to fail.

**Test:** `KafkaForwardingTest.storesBacklogWithoutAcknowledgementsIfAllBrokersStop` stored 385 to 1,114 of 4,001 records without the fix.
The original reproduction now loses nothing, and stops in 8 to 10 s.
