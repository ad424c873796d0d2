# Fences stay in the heap, and a shard recovery's copy is not counted

**Status:** open. Neither has ended a broker.

**Found by:** the project's own documents.

**Fences:** A fence of a segment that is not open takes 80 bytes per range until a restart. They count toward `state.bytes`. A follower cannot tell these histories apart: the segment's leader has crashed, or it is paused just before
it sends the opening. In the second, a dropped fence lets the two commit batches beyond the seal. A safe fix keeps a filter of dropped fences, and asks the shard before it accepts an opening that matches. That makes openings asynchronous, and there was no time for it.

**The copy:** The survivor of a shard recovery holds a second copy of the shard's state. Counting it would not free memory, and refusing the recovery would keep the shard down, so a fix has to rebuild the state in parts. There was no time for that.

**Test:** `FenceMemoryTest.freesFenceOfDeletedTopic` is expected to fail. The copy needs a real heap, and has no test.
