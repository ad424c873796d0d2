# The migration guide shortens retention, and stalls on one refused config

**Status:** fixed. **Found by:** the model-run check that followed the documents as a user.

**Symptom:** With `log.retention.hours=2160` on Kafka, the copies kept records for 7 days. A topic with `max.message.bytes` above 8 MiB could not be created, and MirrorMaker's one producer then copied no other topic.

**Cause:** `MirrorSourceConnector.targetConfig` omits every value from a broker's static config, whatever `use.defaults.from` says. No request tells Seglog of them.

**Fix:** The guide's first step reads the values that Kafka's topics inherit, and sets them as topic defaults. Its MirrorMaker config excludes the keys whose values Seglog can refuse.

**Cost:** The copies accept batches of 8 MiB until the operator lowers that.

**Test:** `MirrorMakerAcceptance` runs the guide's commands against such a Kafka, with such a topic. It is part of `bin/ecosystem-suite`. Both failures were seen with the old guide on real processes, not with this test.
