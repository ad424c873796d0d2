# Kafka topic changes that the late-copy fence misjudges

**Status:** open

**Found by:** the model-run check of the topic-change fix.

**Symptom:** Three kinds of late request can still undo a later change, and one kind of new request is refused once.

1. The whole connection is delayed, and the broker accepts it after the call has returned. Clients that wait for ApiVersions first are not exposed.
2. A client other than Java's times out, and nobody repeats the request with its client id.
3. The network delays a pipelined change until the broker has answered the previous change or Metadata request.
4. A client other than Java's sends a request that another connection with its client id has sent, before a conflicting change and after this connection's time.

**Cause:** Kafka requests have no id or time, and echo nothing that the broker chooses. In each case the broker receives the same bytes at the same times as in an execution that needs the opposite answer.

**Fix:** None. A delete by topic id is not exposed, and distinct client ids avoid the last case.

**Failed attempts:** Refusing after every conflict would close the second gap, but fails long-lived clients that do not retry, without a fault. Never advancing the time would close the third, but makes a refusal permanent.

**Cost:** None.

**Test:** Expected to fail in `ChangeFenceInvariantTest`: `refusesCopyOnConnectionThatIsAcceptedLate`, `refusesTimedOutRequestThatWasNeverRepeated`,
`refusesPipelinedCopyThatArrivesAfterPreviousResponse` and `servesRequestThatAnotherClientWithSameIdHasSent`.
