# Kafka topic changes that the late-copy fence misjudges

**Status in 0.3:** fixed for a request that waits in a paused broker; open for one that the network delays

**Status in 0.4:** Fixed for outages of 5 s or more; otherwise shared with Kafka (L1 of [the known losses](../known-losses.md)).

**Found by:** the model-run check of the topic-change fix.

**Symptom:** Three kinds of late request can undo a later change, and one kind of new request is refused once.

1. The whole connection is delayed, and the broker accepts it after the call has returned. Clients that wait for ApiVersions first are not exposed.
2. A client other than Java's times out, and nobody repeats the request with its client id.
3. A pipelined change is delayed until the broker has answered the previous change or Metadata request.
4. A client other than Java's sends a request that another connection with its client id has sent, before a conflicting change and after this connection's time.

With one paused broker, a timed-out delete of librdkafka, one of kafka-python and one on a new connection each removed a recreated topic.
A timed-out trim to the end removed later records, also for Java.

**Cause:** Kafka requests have no id or time, and echo nothing that the broker chooses. The fence also ignored what a broker does know: how long it has had a request, and that it was paused.

**Fix:** A conflicting change more than 1.5 s after a request's arrival refuses it, for every client. `PauseBacklog` dates the requests that are read in the 2 s after a pause
back to its start, and those trims are refused. That closes the first three cases for a paused broker.

No fix exists for a delay in the network, or in a socket that backpressure leaves unread without a pause. In each row, the brokers receive the same bytes at the same times in both histories, and no close arrives.
A broker therefore gives both the same answer. The second history has no fault, and librdkafka and kafka-python report a refusal or a disconnect to the application without a retry.

| Case | The brokers receive | Must be refused | Must be served |
|---|---|---|---|
| 1 | Delete and create on connection B, then a new connection A with a delete | A was opened first, and B has the repetition. | A script runs a second time. |
| 2 | Connection A opens, another client creates the topic, and A has a delete | The delete timed out before the create. | A service deletes the topic that its producer has created. |
| 3 | Delete and create on B; on A, a request, its response, and later a delete | Both requests of A were sent before B's repetition. | One client follows the controller from B to A. |

Case 4 is the first history of `LateTopicChangeTest.keepsRecreatedTopic` with two clients instead of one. There the refusal stays, because it needs a second client and the retry succeeds.
A delete by topic id is not exposed, and distinct client ids avoid case 4.

**Failed attempts:** All on paper. Refusing the ambiguous request would refuse the last column, in plain use. Never advancing the time makes a refusal permanent.
Probing the socket with the first byte of the response proves nothing, because librdkafka keeps its connection open after a call has timed out.
Closing idle connections bounds their age, but fails the request that crosses the close.

**Cost:** A timer on each data loop. In the 2 s after a pause of 1.5 s, a trim, or a change of a topic that was changed during the pause, gets a retriable error.

**Test:** `PausedBrokerBacklogTest` failed without the fix, and the three real deletes are now refused. Expected to fail in `LateChangeInvariantTest`: `refusesCopyOnConnectionThatIsAcceptedLate`, `refusesTimedOutRequestThatWasNeverRepeated`,
`refusesPipelinedCopyThatArrivesAfterPreviousResponse` and `servesRequestThatAnotherClientWithSameIdHasSent`.
