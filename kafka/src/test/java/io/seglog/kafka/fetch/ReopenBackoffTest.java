package io.seglog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReopenBackoffTest {
  @Test
  void retriesAtOnceAndThenWithBoundedDelaysUntilTimeout() {
    var backoff = new ReopenBackoff(5);

    assertThat(
            IntStream.range(0, 8)
                .mapToObj(
                    _ -> TimeUnit.NANOSECONDS.toMillis(backoff.takeDelayNanos(5).orElseThrow())))
        .containsExactly(0L, 10L, 20L, 40L, 80L, 160L, 250L, 250L);
    assertThat(backoff.takeDelayNanos(ReopenBackoff.TIMEOUT_NANOS + 4)).isPresent();
    assertThat(backoff.takeDelayNanos(ReopenBackoff.TIMEOUT_NANOS + 5)).isEmpty();
  }
}
