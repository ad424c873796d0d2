# A delayed InitProducerId fenced its own producer

**Status:** fixed for Java from 2.4 and librdkafka

**Found by:** the model-run check of transactions, through a proxy.

**Symptom:** A later transaction was aborted, and the only producer of the id ended as fenced.

**Cause:** A request without an epoch fenced on any connection at once.

**Fix:** It fences only the owner that its connection knows. Any other connection must repeat it, like the other requests.

**Wrong guesses:** that every library repeats it. sarama's source treats `COORDINATOR_LOAD_IN_PROGRESS` as fatal here, and reconnects after the other retriable errors, so only libraries that are known to retry are asked.
Also, that the connection's cache of 64 numbers would do. An admin client that fences more ids at once would evict each before its repetition, forever. Awaited repetitions now displace none that is recent.

**Cost:** One retry backoff when a new producer takes an existing id.

**Tests:** `LateVersion1RequestTest.lateInitializationDoesNotFenceItsOwnProducer` and `fencesMoreIdsAtOnceThanConnectionRemembers`.
