# A KafkaJS send succeeds without storing its records when a leader moves

**Status in 0.3:** fixed for leader moves. The client's defect remains for a connection that is lost during a send.

**Status in 0.4:** Fixed (L4 of [the known losses](../known-losses.md)).

**Found by:** The model-run Kafka check.

**Symptom:** After a drain, a send to 12 partitions resolved with 9 results, and the other records were never stored.

**Cause:** On a retry, KafkaJS 2.2.4 (`producer/sendMessages.js`) regroups the partitions by their new leaders, and skips each broker that has already answered the send. Any
retriable error after a move triggers that.

**Fix:** `RetryQueue` retries and forwards the batch, and the client gets the leader's result. KafkaJS sends no name, so this applies to all unnamed clients with Produce 7 or
lower. A stopping broker first closes its listener, because KafkaJS refreshes its metadata safely after a refused connection, and ends a connection between requests.

**Failed attempts:** Three ways to force a refresh were rejected on reading the client. A disconnect can hit a request. An error after storing the batch makes it reuse the
sequence for other records. A throttle delays a request whose broker is already chosen. A killed broker sends no answer at all, so that case has no fix in the broker.

**Cost:** These clients use two hops until their next metadata refresh, 5 minutes by default. A retriable error reaches them after half of the request's timeout, or 10 s.

**Test:** `KafkaForwardingTest.acknowledgesKafkaJsBatchesAtFormerLeader` failed without the fix. The original reproduction now stores all 4,932 records once.
