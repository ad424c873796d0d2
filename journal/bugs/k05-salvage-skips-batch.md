# An unclean seal dropped a readable batch between damaged ones

**Status:** fixed

**Found by:** the project's journal (unclean-seal-gap.md).

**Symptom:** `seal-unclean` lost a record that one replica could read.

**Cause:** The search past damage advanced in growing steps, because a failed read did not say where the damage ends.

**Fix:** `DATA_DAMAGED` carries `damage_end_offset`, and the salvage continues at the lowest one of all sources.

**Failed attempts:** None.

**Cost:** A source before release 0.3 is probed one offset at a time.

**Test:** `RebuildBetweenDamageTest` fails without the fix. There was no earlier reproduction.
