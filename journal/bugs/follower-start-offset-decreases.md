# A leader's frame lowered a follower's start offset

**Status:** fixed.

**Found by:** a model-run check, by reading. Shown in the simulator only.

**Symptom:** After two trims, a follower's start offset returned from that of the second to that of the first.

**Cause:** A follower also learns start offsets from responses, which can overtake the replication stream. `LeaderStream` assigned the offset of a frame unconditionally.

**Fix:** It keeps the maximum. No attempt failed, and the fix has no cost.

**Test:** `FollowerStartOffsetTest`.
