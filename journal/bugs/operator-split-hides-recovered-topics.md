# A split made topics with a generated name unknown

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** After each split, about half of the `recovered-ID` topics were listed but unknown, and their names could be created again.

**Cause:** A split assigns a topic by the hash in its id, and a lookup goes by the hash of its name. The generated name only matched the shard's interval at the time.

**Fix:** The name is `recovered-ID-0`, and a name of that form hashes to the hash in its id. Release 0.4 never generated that suffix, so no stored name changes its hash. Names that 0.4 has generated keep the defect.

**Not chosen:** A suffix that hits the smallest interval of ten splits leaves the two hashes different, and epoch floors and change notices rely on their equality. A search for an equal hash takes about 2^31 steps. Giving the plain `recovered-ID` the hash of its id would hide a mirrored or recreated topic of that name.

**Test:** `RecoveryEvidenceTest.servesUnnamedTopicsAfterSplits`.
