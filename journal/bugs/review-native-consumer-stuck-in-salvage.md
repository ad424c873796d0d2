# A native consumer stopped within the offsets that an unclean seal lost

**Status:** fixed.

**Found by:** the model-run code review.

**Symptom:** A running consumer delivered nothing more, and logged `batch has baseOffset=50; expected 126` for ever.

**Cause:** One empty batch covers the lost offsets, also those that the consumer had already received. The consumer took a batch that starts below its position
for damage.

**Fix:** The consumer accepts such a batch if it is empty, where a wrong base offset cannot misplace a record. For released consumers, a broker also starts that
batch at the requested offset when it answers a client's `READ_SEGMENT`.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ReadersAtGapTest.resumesNativeConsumerWithinLostOffsets` failed without the fix and passes with it. The original reproduction passes.
