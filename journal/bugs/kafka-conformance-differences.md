# Three differences from Kafka in outside test suites

**Status:** fixed

**Found by:** The model-run conformance check, with librdkafka's tests 0011 and 0081 and an OpenSSL client.

## OffsetDelete closed its connection

**Cause:** `CommitOrder` ordered an offset's deletion like a reset, so a reset on any newer connection fenced it. librdkafka does not repeat the request.

**Fix:** It is ordered like a group's deletion: for such a client, only a deletion on a newer connection fences it. Deletions have their own map, because
with one entry per range a later commit would erase the fence that a repeated deletion has set.

**Cost:** A delayed OffsetDelete that timed out and was not repeated can remove a later commit without a member, as on Kafka.

**Test:** `DelayedGroupRequestTest.deletesOffsetOnOldConnectionOfLibraryWithoutRetries` failed without the fix. `keepsResetThatFollowsRepeatedOffsetDeletion` covers the fence.

## A stop omitted `close_notify`

**Cause:** The socket was shut down below the TLS handler for every client, although only [a backlog with `acks=0`](topic-graceful-stop-drops-acks0-backlog.md) needs that.

**Fix:** `NettyConnection` sends the alert unless the peer has produced with `acks=0`, reading is paused, or received bytes are pending. A rule based only on
past requests was rejected: it misses a producer whose first large request is still arriving.

**Test:** `TlsOutputCloseTest`, which also requires that frames are read after the alert. Its two cases with an alert failed without the fix.

## APPEND and SUBTRACT were refused

**Fix:** The broker derives the list from a linearizable lookup and sends the old value as `expected_overrides`. On `CONFIG_MISMATCH` it derives the list again.
Applying the operation in the state machine was rejected, because the leader's checks of a config change need the final value.

**Test:** `KafkaTopicChangeTest.updatesListValue` and `losesNoConcurrentListUpdate`. `JavaClientsTest.updatesAndReplacesTopicConfig` required the refusal for
`cleanup.policy`, and now requires it for `retention.ms`, which is not a list.
