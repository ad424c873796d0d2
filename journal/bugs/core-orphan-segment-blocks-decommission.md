# An active segment that no broker held blocked a decommission

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** After a shard outage, a decommission waited indefinitely for one active segment, although no broker had an active replica.

**Cause:** A proposal to open the segment timed out, and committed when the quorum returned. Its leader had unloaded the idle range by then, so nobody
opened or rolled the segment.

**Fix:** A leader does not unload a range while the outcome of a proposal is unknown. It repeats the proposal, whose answer ends the epoch either way.

**Failed attempts:** A read before the unloading was rejected, because a delayed proposal can still follow it.

**Cost:** Such a range gets one empty segment.

**Test:** `BlockedDecommissionTest.removesReplicaOfSegmentThatOpenedAfterItsProposalTimedOut` failed without the fix and passes with it. The original
reproduction passes.
