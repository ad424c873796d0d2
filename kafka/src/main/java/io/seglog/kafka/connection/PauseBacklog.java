package io.seglog.kafka.connection;

import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.PauseDetector;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Identifies the requests that may have waited through a pause of one event loop. The kernel
 * accepts connections and requests during a pause, so one that the loop reads right after it may
 * belong to a call that has timed out.
 */
public final class PauseBacklog {
  /** The reported start of a pause precedes the real one by up to this much. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** How long after a pause the loop may still read requests that arrived during it. */
  static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Clock clock;
  private final PauseDetector detector;
  private long pauseStartNanos;

  /** Call this on the loop of {@code environment}. */
  public PauseBacklog(Environment environment) {
    clock = environment.clock();
    long nowNanos = clock.getNanoTime();
    detector = new PauseDetector(MIN_PAUSE_NANOS, nowNanos, nowNanos - BACKLOG_NANOS);
    environment.eventLoop().scheduleRepeating(TICK_NANOS, this::recordRun);
  }

  /** Returns the start of the pause through which the current request may have waited unread. */
  public OptionalLong findPauseStartNanos(KafkaConnection connection) {
    recordRun();
    long pauseEndNanos = detector.getPauseEndNanos();
    boolean isSentAfterPause =
        connection.hasUsedApi(ApiKeys.API_VERSIONS)
            && connection.getProfile().awaitsApiVersions()
            && connection.getStartNanos() - pauseEndNanos >= 0;
    long unreadSinceNanos =
        connection.findBackpressureStartNanos().orElse(detector.getLastRunNanos());
    if (isSentAfterPause || unreadSinceNanos - pauseEndNanos >= BACKLOG_NANOS) {
      return OptionalLong.empty();
    }
    // A backlog that precedes this pause may be that of an earlier one.
    return OptionalLong.of(
        unreadSinceNanos - pauseStartNanos < 0
            ? Math.min(connection.getNotBeforeNanos(), pauseStartNanos)
            : pauseStartNanos);
  }

  /** Call this before a connection starts, so that a pause that it follows ends before it. */
  public void recordRun() {
    long previousRunNanos = detector.getLastRunNanos();
    boolean wasReadingBacklog = previousRunNanos - detector.getPauseEndNanos() < BACKLOG_NANOS;
    if (detector.recordRun(clock.getNanoTime()) && !wasReadingBacklog) {
      pauseStartNanos = previousRunNanos;
    }
  }
}
