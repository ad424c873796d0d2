# A follower that rejected a segment was listed as complete

**Status:** fixed

**Found by:** the model-run replica check.

**Symptom:** Status was healthy, but one of the three listed replicas stored no byte until the next audit.

**Cause:** After a detach, the link ignored the segment's rejection, and still counted the acknowledgements that include discarded batches.

**Fix:** A detach stops counting both followers. A broker that is told that it is complete, but has no such replica, reconciles it.

**Failed attempts:** None.

**Cost:** A follower that finishes after a detach reports that itself.

**Test:** `RejectedSegmentTest` fails without the fix. The original reproduction passes.
