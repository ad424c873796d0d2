package io.seglog.metadata.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTimerTest {
  private final Simulator simulator = new Simulator(1);
  private final long startNanos = simulator.getNanoTime();
  private final List<Long> timeoutTimesMillis = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"2000,0,2000", "2000,7200,7500", "2000,99000,30000", "40000,99000,40000"})
  void expiresOnceAfterTimeoutAndBacklog(
      long timeoutMillis, long backlogEndMillis, long expectedMillis) {
    startTimer(timeoutMillis, backlogEndMillis);

    simulator.runFor(Duration.ofMinutes(2));

    assertThat(timeoutTimesMillis).hasSize(1);
    assertThat(timeoutTimesMillis.getFirst()).isBetween(expectedMillis, expectedMillis + 100);
  }

  @Test
  void staysCancelledAfterExtension() {
    BacklogTimer timer = startTimer(2000, 10_000);
    simulator.runFor(Duration.ofSeconds(5));

    timer.cancel();

    simulator.runFor(Duration.ofMinutes(2));
    assertThat(timeoutTimesMillis).isEmpty();
  }

  private BacklogTimer startTimer(long timeoutMillis, long backlogEndMillis) {
    return new BacklogTimer(
        simulator.createEnvironment("broker").eventLoop(),
        Duration.ofMillis(timeoutMillis).toNanos(),
        () -> getElapsedMillis() < backlogEndMillis,
        () -> timeoutTimesMillis.add(getElapsedMillis()));
  }

  private long getElapsedMillis() {
    return NANOSECONDS.toMillis(simulator.getNanoTime() - startNanos);
  }
}
