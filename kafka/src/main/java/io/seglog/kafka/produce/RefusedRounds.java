package io.seglog.kafka.produce;

import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of a {@link RetryQueue} in which this leader has refused a forwarded batch. It refuses
 * their later batches too, because no sequence of their producer keeps them from overtaking the
 * retry. Confined to one loop.
 */
final class RefusedRounds {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int BYTES_PER_ROUND = 512;

  record Round(RangeId rangeId, long roundId) {}

  private final LruCache<Round, Failure> refusalsByRound;

  RefusedRounds(Environment environment) {
    refusalsByRound = new LruCache<>(environment, MEMORY_BYTES, _ -> BYTES_PER_ROUND);
  }

  @Nullable Failure findRefusal(Round round) {
    return refusalsByRound.findValue(round);
  }

  /** Ignores a final failure, and one that would be false for a batch that is not appended. */
  void recordFailure(Round round, Failure failure) {
    if (Failures.isRetryable(failure) && !Failures.isOutcomeUnknown(failure)) {
      refusalsByRound.putValue(round, failure);
    }
  }
}
