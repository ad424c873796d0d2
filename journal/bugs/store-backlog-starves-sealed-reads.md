# A backlog of other reads starved the brokers' reads of sealed segments

**Status:** fixed.

**Found by:** the model-run check of the fix for [busy disks](store-busy-disks-stop-sealed-reads.md).

**Symptom:** With 100 ms per disk read on three real brokers and six lagging Kafka consumers of active segments, a Kafka consumer of sealed segments received nothing.
Before that fix, this took eight consumers. Repair and compaction use the same kind of read.

**Cause:** Reads that expire after 3 s shared a FIFO queue with reads that never expire. Once those took over 3 s, every expiring read was refused.

**Fix:** The two kinds have separate queues, which alternate. The consumer now receives over 20 records per second next to 24 others.

**Failed attempts:** None.

**Cost:** Reads of active segments and of native consumers can get as few as half of an overloaded disk's reads.

**Test:** `UnreadableReplicaTest.servesExpiringReadBehindBacklogOfOtherReads` fails without the fix.
