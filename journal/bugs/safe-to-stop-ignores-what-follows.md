# "Safe to stop" ignores what must work after the stop

**Status:** fixed. **Found by:** the model-run checks of operations and of the documents.

The status used each shard leader's view of its voters, which shows what works while that broker still runs.

| Beside | After the stop | Fix |
|---|---|---|
| A voter in its graceful stop | 4 of 8 shards had no quorum | No other broker is safe to stop while one is stopping. |
| Two followers with a cut link | 2 or 3 of 16 shards had no quorum | `VoterLinkCheck` has each voter call the others. A failed call blocks the stop of the shard's other voters. |
| A voter on a full disk | Topic creations timed out | Gossip has `cannot_write_shards`, from the journal and from the disk probe, which also sees an idle voter. |
| An invalid security file | The broker could not start | Gossip has `has_invalid_security_file`, which is a problem, a stop blocker and an alert. |

Gossip's `has_cut_link` was rejected as the source of the second: only a Kafka client's failed request sets it. Standing probes between followers were rejected for their idle connections.

**Cost:** A status takes one call per voter, and each voter one per fellow voter. Above 64 voters, only the shards of the named brokers are checked. One cut link also blocks a stop that a shard of five would survive.

**Not covered:** Two operators who ask at once both get "safe". An edited `server.properties` is not checked, because it may be meant for the next release.

**Tests:** Four cases of `SafeStopTest` failed without the fix. The file's case is `HealthAccessTest.blocksStopOfBrokerThatCouldNotStartWithItsSecurityFile`.
