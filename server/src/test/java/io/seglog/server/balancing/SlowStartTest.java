package io.seglog.server.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowStartTest {
  @ParameterizedTest(name = "busyShare={0}, seconds={1}, load={2}")
  @CsvSource({
    "0, 0, 0, 15",
    "0.1, 5, 15, 50",
    "0.1, 10, 50, 100",
    "0.6, 10, 30, 40",
    "1, 11, 30, 20",
    "1, 30, 30, 54",
    "1, 55, 30, 100"
  })
  void limitsLoadByAgeAndIdleTime(double busyShare, int seconds, long load, long expectedLimit) {
    var slowStart = new SlowStart();
    slowStart.addBusyShare(busyShare);

    assertThat(slowStart.limitLoad(load, 100, TimeUnit.SECONDS.toNanos(seconds)))
        .isBetween(expectedLimit - 1, expectedLimit);
  }
}
