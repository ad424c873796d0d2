# A refused CreateTopics with equal names blocks a loop

**Status:** fixed

**Found by:** the model-run check of the request decoders.

**Symptom:** A broker in a minority, with the quorum of another shard, refused a CreateTopics from a client that named itself as Java's. With 2,500 equal names, other connections
waited for 2.7 s, and with 5,000 for over 25 s.

**Cause:** Kafka's error response collects its results in a table that grows, which takes cubic time for equal names. `RequestScanner` counts that table as presized.

**Fix:** `KafkaCall` builds this error response in a presized table.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaCallTest.boundsCpuTimeOfCreateTopicsErrorForEqualNames` takes 20 s without the fix.
