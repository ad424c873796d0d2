# Two topic configs were validated unlike on Kafka

**Status:** one is fixed in 0.5. **Found by:** a model-run check.

`remote.log.copy.disable=false` was refused as an unknown key. It and `remote.log.delete.on.disable` are now accepted without effect: `TopicConfigsTest.acceptsTieredStorageKeysWithoutEffect`.

`min.compaction.lag.ms` above `max.compaction.lag.ms` is still accepted, and the minimum prevails. Release 0.4 documents that, so stored topics may have such a config, and a refusal would break their tools. No fix was attempted.
`TopicConfigsTest.rejectsMinCompactionLagAboveMax` is expected to fail.
