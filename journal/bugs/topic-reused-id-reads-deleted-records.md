# A tenant reused a deleted topic's id and read its records

**Status:** fixed

**Found by:** the project's own journal, and confirmed by the model-run topic check.

**Symptom:** A tenant created a topic with the id of another team's deleted topic, and read that topic's replica on a broker that had missed the delete.

**Cause:** The native client chose the id, only a CRC bound it to the name, and the bounded history forgot deleted ids. Brokers also cache the name of an id for its life.

**Fix:** With access rules, the broker derives the id from a SHA-256 digest of the requested id, the issue time and the name. All attempts get the same id, and no input gives the id of another topic.

**Failed attempts:** None was built. Comparing a replica's epoch with the topic's first epoch would leave the name cache, and producers that still hold the old id, exposed.

**Cost:** A client of a secured cluster must take the id from the result, as the released ones do. The derivation starts once every broker has peer protocol 3.

**Test:** `TopicIdChoiceTest`. It failed without the fix. The original reproduction now passes.
