package io.seglog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
  private static final int SEED_COUNT = 12;

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsEveryGuarantee(long seed) {
    assertThat(new Simulation(seed).runSimulation().violations())
        .as("bin/simulate replay " + seed)
        .isEmpty();
  }

  /** Identity hashes and the iteration order of Set.of differ between the two JVMs. */
  @Test
  void seedDeterminesTheTraceAcrossJvms() throws IOException, InterruptedException {
    long seed = 2;
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SimulateCommand.class.getName(),
                "replay",
                String.valueOf(seed),
                "--log-level=off")
            .redirectErrorStream(true)
            .start();
    SimulationResult result = new Simulation(seed).runSimulation();

    assertThat(new Simulation(seed).runSimulation()).isEqualTo(result);
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("trace hash %016x".formatted(result.traceHash()));
    assertThat(process.waitFor()).isZero();
  }
}
