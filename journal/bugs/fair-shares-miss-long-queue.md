# A flood whose batches commit together was never limited

**Found by** running `AppendShareTest` at other seeds. At one of eight, a flood of 256 KiB batches kept a queue of 77 ms, and the limits did not start.

**Cause.** The loop times one append after another, and reported the last sample for 50 ms. With commits 77 ms apart, every third tick came after that time, and before the next sample. It counted as a tick without a queue,
which halves the count of slow ticks, so the count never reached six.

**Fix.** A sample holds until the next one if the next timed append began within 50 ms of it. Only an idle loop reports no latency.

**Test.** `AppendShareTest.limitsFloodWhoseBatchesCommitLessOftenThanTicks` failed in 11 of 28 cases at four seeds, and passes all 56 at eight.
