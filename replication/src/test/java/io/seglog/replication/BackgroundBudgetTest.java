package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Environment;
import io.seglog.runtime.LoopLoad;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackgroundBudgetTest {
  private static final long GROUP_COST_NANOS = 10_000_000;

  private final Simulator simulator = new Simulator(1);
  private final Environment environment =
      simulator.addMachine("broker").startProcess().createEnvironment("data");

  @ParameterizedTest
  @CsvSource({"0, 0, 0.7", "0.9, 0, 0.2", "0.25, 0.25, 0.05", "0.25, 0.75, 0.02", "0, 1, 0.02"})
  void sharesItsPartOfTheLoopEquallyAmongTasks(
      double cpuShare, double runQueueShare, double expectedShare) {
    var load = new LoopLoad(cpuShare, runQueueShare);
    var budget = new BackgroundBudget(environment.eventLoop(), environment.clock(), () -> load);
    var first = new EndlessTask(budget);
    var second = new EndlessTask(budget);
    budget.requestTurn(first);
    budget.requestTurn(second);

    simulator.runFor(Duration.ofSeconds(100));

    assertThat((double) ((first.groupCount + second.groupCount) * GROUP_COST_NANOS) / 100e9)
        .isBetween(0.95 * expectedShare, 1.05 * expectedShare);
    assertThat(first.groupCount - second.groupCount).isBetween(0L, 1L);
  }

  private static final class EndlessTask implements Runnable {
    private final BackgroundBudget budget;
    private long groupCount;

    EndlessTask(BackgroundBudget budget) {
      this.budget = budget;
    }

    @Override
    public void run() {
      groupCount++;
      budget.chargeWork(GROUP_COST_NANOS);
      budget.requestTurn(this);
    }
  }
}
