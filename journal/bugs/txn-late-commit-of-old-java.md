# A delayed EndTxn of Java 2.3 committed the next transaction

**Status:** partly fixed

**Found by:** the model-run check of transactions, through a proxy.

**Symptom:** `read_committed` got the records of a transaction that the application then aborted.

**Cause:** The broker repeats a request on a connection without a number for KafkaJS, which cannot do that itself. That removes the protection, and it applied to every client with ApiVersions 2 or none.

**Fix:** It now needs KafkaJS's request version, and a connection without ApiVersions or with that as its first request. Java numbers another request before it connects to a coordinator.

**Remains:** sarama before 1.46 with a `Version` from 2.0 to 2.3 sends no ApiVersions and, by its source, the same EndTxn; it was not run. Two histories are then equal: a commit is the first request of a connection while a transaction is open.
It is KafkaJS's only attempt after a change of its gateway, or sarama's late copy of the previous commit. Refusing it once an epoch has had one such commit would fail KafkaJS at its second rolling restart, so that was not built.

**Tests:** `LateVersion1RequestTest.lateCommitOfUnnamedClientLeavesNextTransactionOpen`. `lateCommitWithoutHandshakeLeavesNextTransactionOpen` is expected to fail.
