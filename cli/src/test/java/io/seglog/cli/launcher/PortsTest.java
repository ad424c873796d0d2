package io.seglog.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void neverReturnsAnUnboundPortTwice() {
    int[] ports =
        IntStream.generate(() -> Ports.findFreeBasePort(10))
            .limit(50)
            .flatMap(basePort -> IntStream.range(basePort, basePort + 30))
            .toArray();

    assertThat(ports).doesNotHaveDuplicates();
  }
}
