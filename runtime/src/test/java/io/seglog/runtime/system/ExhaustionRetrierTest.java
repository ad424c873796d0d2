package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExhaustionRetrierTest {
  private int attemptCount;

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "/data/catalog.tmp: Too many open files"})
  void retriesUntilTheResourceIsAvailable(String message) throws IOException {
    assertThat(runFailingTwice(message, /* diskOpen= */ true)).isEqualTo(3);
  }

  @Test
  void reportsDeviceErrorWithoutRetry() {
    assertThatIOException()
        .isThrownBy(() -> runFailingTwice("Input/output error", /* diskOpen= */ true));
    assertThat(attemptCount).isOne();
  }

  @Test
  void stopsRetryingOnceTheDiskIsClosed() {
    assertThatIOException()
        .isThrownBy(() -> runFailingTwice("No space left on device", /* diskOpen= */ false));
  }

  private int runFailingTwice(String message, boolean diskOpen) throws IOException {
    return new ExhaustionRetrier(() -> diskOpen)
        .runOperation(
            "file",
            () -> {
              if (++attemptCount <= 2) {
                throw new IOException(message);
              }
              return attemptCount;
            });
  }
}
