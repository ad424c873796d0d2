package io.seglog.server.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerLoad;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollBudgetTest {
  @ParameterizedTest(name = "leaderBytesPerSecond={0}, writeDelayMicros={1}")
  @CsvSource({"0, 0, 2", "600000, 20000, 18", "600000, 2000, 56", "18000000, 20000, 128"})
  void refillsWithLeaderLoad(
      long leaderBytesPerSecond, int writeDelayMicros, int expectedRollCount) {
    var load =
        BrokerLoad.newBuilder()
            .setLeaderBytesPerSecond(leaderBytesPerSecond)
            .setWriteDelayMicros(writeDelayMicros)
            .build();
    var simulator = new Simulator(1);
    var budget = new RollBudget(simulator.createEnvironment("host").clock(), () -> load);
    while (budget.getRollCount() > 0) {
      budget.consumeRoll();
    }

    simulator.runFor(Duration.ofMillis(8200));

    assertThat(budget.getRollCount()).isEqualTo(expectedRollCount);
  }
}
