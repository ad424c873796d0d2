package io.seglog.server.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollBudgetTest {
  @ParameterizedTest(name = "leaderBytesPerSecond={0}")
  @CsvSource({"0, 2", "600000, 18", "18000000, 128"})
  void refillsWithLeaderLoad(long leaderBytesPerSecond, int expectedRollCount) {
    var simulator = new Simulator(1);
    var budget =
        new RollBudget(simulator.createEnvironment("host").clock(), () -> leaderBytesPerSecond);
    while (budget.getRollCount() > 0) {
      budget.consumeRoll();
    }

    simulator.runFor(Duration.ofMillis(8200));

    assertThat(budget.getRollCount()).isEqualTo(expectedRollCount);
  }
}
