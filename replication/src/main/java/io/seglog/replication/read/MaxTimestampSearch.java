package io.seglog.replication.read;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.FindOffsetResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record with the greatest timestamp, by bisection over searches by timestamp. A
 * right estimate needs two searches. A wrong one, as after a trim, needs at most about 130.
 */
final class MaxTimestampSearch {
  /** Finds the first record at or after a timestamp. Without one, its result has timestamp -1. */
  interface RecordFinder {
    void findRecord(long minTimestamp, Consumer<Result<FindOffsetResponse>> callback);
  }

  private final RecordFinder finder;
  private final Consumer<Result<FindOffsetResponse>> callback;
  private @Nullable FindOffsetResponse bestRecord;

  /** No record has a greater timestamp. */
  private long upperBound = Long.MAX_VALUE;

  private boolean confirming;

  MaxTimestampSearch(RecordFinder finder, Consumer<Result<FindOffsetResponse>> callback) {
    this.finder = finder;
    this.callback = callback;
  }

  void searchFrom(long timestamp) {
    finder.findRecord(
        timestamp, Result.forwardFailure(callback, found -> narrowBounds(timestamp, found)));
  }

  private void narrowBounds(long timestamp, FindOffsetResponse found) {
    boolean hasMatch = found.getTimestamp() >= 0;
    if (hasMatch) {
      bestRecord = found;
    } else {
      upperBound = timestamp - 1;
    }
    long lowerBound = bestRecord == null ? -1 : bestRecord.getTimestamp();
    if (lowerBound >= upperBound) {
      callback.accept(Result.ofValue(bestRecord == null ? found : bestRecord));
      return;
    }
    // Each match may be the answer, which one search just above it confirms.
    confirming = bestRecord == null || (hasMatch && !confirming);
    searchFrom(lowerBound + 1 + (confirming ? 0 : (upperBound - lowerBound - 1) / 2));
  }
}
