# A leader move discards the `acks=0` records that a quota delays

**Status:** fixed

**Found by:** The model-run topic check.

**Symptom:** With `write.rate=16KiB`, a drain lost about 80,000 of 150,000 flushed records.

**Cause:** The first forwarded batch ended the connection, and `NettyConnection` discarded the frames that were still undelivered 30 s after the client had closed.

**Fix:** A closed connection delivers all received frames, however long that takes. Its buffers still count toward the memory limit of connections. A move also ends a
connection only when it is idle.

**Failed attempts:** None.

**Cost:** A closed connection can hold its slot until its quota has admitted the backlog.

**Test:** `KafkaForwardingTest.keepsConnectionAndOrderOfBusyProducerWithoutAcknowledgementsAtMove` failed without the fix. The removed 30 s timeout has no test of its own. The
original reproduction passes.
