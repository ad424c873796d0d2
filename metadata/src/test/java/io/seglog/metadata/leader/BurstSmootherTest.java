package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstSmootherTest {
  private final Simulator simulator = new Simulator(1);
  private final BurstSmoother smoother =
      new BurstSmoother(simulator.createEnvironment("host"), 5000);
  private final List<Integer> completedIndexes = new ArrayList<>();

  @Test
  void runsBurstInlineWithoutRecentSeal() {
    smoother.recordSeal();
    simulator.runFor(Duration.ofSeconds(3));

    submitTasks(1000);

    assertThat(completedIndexes).hasSize(1000);
  }

  @Test
  void spreadsBurstOverMaximumDelayAfterSeal() {
    smoother.recordSeal();

    submitTasks(1000);

    assertThat(completedIndexes).hasSize(8);
    simulator.runFor(Duration.ofMillis(250));
    assertThat(completedIndexes).hasSizeBetween(450, 550);
    simulator.runFor(Duration.ofMillis(270));
    assertThat(completedIndexes).hasSize(1000).isSorted();
  }

  @Test
  void runsOldestTasksAtQueueLimit() {
    smoother.recordSeal();

    submitTasks(6000);

    assertThat(completedIndexes).hasSize(1000).isSorted();
  }

  private void submitTasks(int count) {
    IntStream.range(0, count)
        .forEach(index -> smoother.submitTask(() -> completedIndexes.add(index), 1));
  }
}
