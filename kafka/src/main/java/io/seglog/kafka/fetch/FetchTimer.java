package io.seglog.kafka.fetch;

import io.seglog.runtime.Clock;
import io.seglog.runtime.metrics.RequestMetrics;

/**
 * Measures how long each Fetch of a session waits for records that exist: from the moment that a
 * partition has something to read until the response has its first records. The duration of the
 * request would instead show its {@code fetch.max.wait.ms}.
 */
final class FetchTimer {
  private final Clock clock;
  private final RequestMetrics metrics;
  private long startNanos;
  private boolean running;
  private boolean recorded;

  FetchTimer(Clock clock, RequestMetrics metrics) {
    this.clock = clock;
    this.metrics = metrics;
  }

  /** Has no effect if the timer runs, or the current request has been recorded. */
  void startTimer() {
    if (!running && !recorded) {
      running = true;
      startNanos = clock.getNanoTime();
    }
  }

  /** Discards the time so far, because there is nothing to read or a quota forbids it. */
  void cancelTimer() {
    running = false;
  }

  void recordDuration() {
    if (running) {
      running = false;
      recorded = true;
      metrics.recordFetchNanos(clock.getNanoTime() - startNanos);
    }
  }

  /** A read that outlasts its request counts with the time so far. */
  void endRequest(int responseBytes) {
    recordDuration();
    recorded = false;
    metrics.addFetchedBytes(responseBytes);
  }
}
