package io.seglog.loadgen;

import java.time.Duration;
import java.util.function.Predicate;

/**
 * A period of constant offered load.
 *
 * @param recordsPerSecond the rate of the whole workload, or {@link #UNLIMITED}
 * @param maxBacklogCount the producers wait while this many records are unacknowledged or unread;
 *     {@link #UNLIMITED} makes the load open-loop
 * @param stopCondition is tested on the result so far once per second, and ends the phase early
 */
public record Phase(
    String name,
    Duration duration,
    long recordsPerSecond,
    long maxBacklogCount,
    Predicate<PhaseStatistics> stopCondition) {
  public static final long UNLIMITED = Long.MAX_VALUE;

  // Bounds the latency while brokers and clients still run interpreted code.
  private static final long WARM_UP_BACKLOG_COUNT = 20_000;

  public static Phase createOpenLoop(String name, Duration duration, long recordsPerSecond) {
    return new Phase(name, duration, recordsPerSecond, UNLIMITED, _ -> false);
  }

  public static Phase createSaturation(Duration duration, long maxBacklogCount) {
    return new Phase("saturation", duration, UNLIMITED, maxBacklogCount, _ -> false);
  }

  public static Phase createWarmUp(Duration duration, long maxRecordsPerSecond) {
    return new Phase("warm-up", duration, maxRecordsPerSecond, WARM_UP_BACKLOG_COUNT, _ -> false);
  }

  /** Returns this phase with a backlog of at most {@code recordCount}. */
  public Phase limitBacklog(long recordCount) {
    return new Phase(
        name, duration, recordsPerSecond, Math.min(maxBacklogCount, recordCount), stopCondition);
  }

  public Phase withStopCondition(Predicate<PhaseStatistics> condition) {
    return new Phase(name, duration, recordsPerSecond, maxBacklogCount, condition);
  }
}
