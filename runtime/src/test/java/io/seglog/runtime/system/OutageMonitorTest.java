package io.seglog.runtime.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageMonitorTest {
  /** The sample is taken at time 0, and the first bytes after it arrive at {@code dataSeconds}. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "short silence, 4, 3, 1, 1, false",
    "closed window, 60, 1, 1, 1, false",
    "outage, 5, 3, 1, 1, true",
    "last retransmission, 5, 3, 121, 121, true",
    "rest of the backlog, 5, 3, 20, 21, true",
    "after the backlog, 5, 3, 20, 23, false",
    "long after the outage, 5, 3, 140, 140, false"
  })
  void reportsOnlyBytesThatOutageMayHaveDelayed(
      String description,
      int silenceSeconds,
      int unansweredCount,
      int dataSeconds,
      int querySeconds,
      boolean expected) {
    var monitor = new OutageMonitor();

    monitor.recordSample(SECONDS.toNanos(silenceSeconds), unansweredCount, 0);
    monitor.recordData(SECONDS.toNanos(dataSeconds));
    monitor.recordData(SECONDS.toNanos(querySeconds));

    assertThat(monitor.mayBeDelayed(SECONDS.toNanos(querySeconds)))
        .as(description)
        .isEqualTo(expected);
  }
}
