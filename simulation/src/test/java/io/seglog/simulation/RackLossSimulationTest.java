package io.seglog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class RackLossSimulationTest {
  @Test
  void replacesEverySegmentOfSilentRack() {
    var output = new ByteArrayOutputStream();
    new RackLossSimulation(1, 24, 200, new PrintStream(output, true, UTF_8)).runSimulation();
    assertThat(output.toString(UTF_8))
        .contains(
            "rack of 4 brokers",
            "10 new topics have a record",
            "no active segment has a replica on the rack");
  }
}
