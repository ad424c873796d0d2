package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CombinedSimulationTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 4})
  void keepsEveryGuarantee(long seed) {
    assertThat(new CombinedSimulation(seed).runSimulation().violations())
        .as("bin/simulate replay --combined " + seed)
        .isEmpty();
  }
}
