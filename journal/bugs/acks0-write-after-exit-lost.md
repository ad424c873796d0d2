# sarama loses its first `acks=0` request after a broker's exit

**Status in 0.3:** fixed. A request that crosses the reset is still lost, and no broker can prevent that: the client reads nothing, and each write that its kernel accepts counts as sent.

**Status in 0.4:** A limit (L12 of [the known losses](../known-losses.md)).

**Found by:** a model-run check of planned changes with sarama 1.22.

**Symptom:** With one record per partition every 4 s, two restarts and a decommission lost 7 of 300 records.

**Cause:** Only a producer that was still sending after 40 s got a TCP reset. An idle one got an orderly close, after which its next write succeeds. The broker also kept reading
between the end of its drain and its exit, when nothing awaited the batches.

**Fix:** A stop resets these connections at the end of its drain, and a decommission before the removal. A connection with `acks=0` is also reset if the process dies.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ConnectionResetTest` failed without the fix. The run lost none of 276 records with it. At one record every 100 ms, the reset after 40 s lost none, with or without it. The simulated network has no resets, so
`KafkaForwardingTest.storesLastBatchOfProducerThatIgnoresEndOfStream` stands for the crossing request, and is expected to fail.
