# K31: the fault suite once found a slow reader

**Status:** explained; no defect of the product. The suite's deadline is in real time, so a host that gives its six brokers and all clients about one core can miss it.

**Found by:** the project's own test runs.

**Symptom:** `FaultSuiteTest` failed once at a load average of 160 on 32 cores: a reader was "slower than the producers", at offset 8,978 of 12,287.

It failed twice more in the same way, with a buffer of 2,470 bytes, at loads of about 80 and 100 with up to 50% of steal time.

**Cause:** The reader was not stuck. The workload draws buffers from 1 KiB, and rewinds readers at random, so one with 1.5 to 6.5 KiB may have a whole range to read when the operations
stop. It keeps one or two reads in flight, as its buffer requires, and needs thousands of round trips. The suite stopped the native clients and timed their readers
before it stopped the Kafka clients. On a saturated host, that load made a round trip over ten times as long.

The runs used `bin/fault-suite --seed 1 --workloads 2 --brokers 6` under `taskset`, most of them with a temporary log of each catch-up read. "All" is the seven faults of `FaultSuiteTest`, and "partitions" is
`--faults partition --duration 150s`. The times are those of the readers with at most 6.5 KiB.

| Suite | Cores | Faults | Mean round trip | Result |
|---|---|---|---|---|
| Before | 1 | All | | A search by time reached its 60 s after `kill_all`, from which appends took 59 s to recover. That ended the run before the final reads; see [K20](k20-unexplained-failures-under-cpu-shortage.md). |
| Before | 2 | All | 26 to 50 ms | Passed; the readers took about 38 of 211 s |
| Before | 1 | Partitions | 193 ms | **"Slower than the producers"**, at offset 5,952 of 7,884 after 282 s. None of the 2,885 reads failed, and 1.96 were in flight on average. |
| Before | 1 | Partitions | 117 to 205 ms | Passed narrowly, in about 250 of 265 s |
| After | 1 | Partitions | 10 to 11 ms | Passed in about 29 of 318 s |
| After | 1 | Partitions | 7 to 15 ms | Passed in about 27 of 338 s |
| After | 2 | All | | Passed |

**Fix:** None is possible in the reader: it cannot receive more than its buffer per round trip. The suite's order, deadline, workloads and seed are the original ones. A lagging reader's description names its buffer size.

**Failed attempts:** Stopping all clients before the readers are timed gave the rows marked "After". It was undone, because native readers then no longer had to catch up beside Kafka load.
Larger buffers or a longer deadline would also have weakened the check.

**Cost:** None.

**Test:** No test repeats the failure, which needs a saturated host. `SmallBufferReadTest` bounds such a reader in simulated round trips: each must deliver about half of the buffer, or one batch.
It fails if catch-up reads are not pipelined.
