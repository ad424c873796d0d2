package io.seglog.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulatedCpuTest {
  private static final int TASK_COUNT = 100_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("host");
  private final SimulatedProcess process = machine.startProcess();

  @Test
  void chargesNothingWithoutLimit() {
    assertThat(runTasks(1)).isLessThan(Duration.ofMillis(3).toNanos());
    assertThat(process.getCpuNanos()).isZero();
  }

  @ParameterizedTest(name = "coreCount={0}, loopCount={1}")
  @CsvSource({"0.25, 1, 4", "0.5, 3, 6", "2, 4, 2", "8, 2, 1"})
  void sharesCoresBetweenLoops(double coreCount, int loopCount, int expectedSlowdown) {
    machine.getCpu().setCoreCount(coreCount);

    long elapsedNanos = runTasks(loopCount);

    long loopCpuNanos = TASK_COUNT * SimulatedCpu.TASK_NANOS;
    assertThat(elapsedNanos)
        .isCloseTo(loopCpuNanos * expectedSlowdown, Percentage.withPercentage(2));
    assertThat(process.getCpuNanos())
        .isEqualTo(machine.getCpu().getUsedNanos())
        .isCloseTo(loopCpuNanos * loopCount, Percentage.withPercentage(1));
  }

  /** Queues {@code TASK_COUNT} tasks on each of {@code loopCount} loops, and returns their time. */
  private long runTasks(int loopCount) {
    var remainingCount = new AtomicInteger(loopCount * TASK_COUNT);
    for (int i = 0; i < loopCount; i++) {
      EventLoop loop = process.createEnvironment("loop" + i).eventLoop();
      for (int j = 0; j < TASK_COUNT; j++) {
        loop.execute(remainingCount::decrementAndGet);
      }
    }
    simulator.runUntil(() -> remainingCount.get() == 0, Duration.ofMinutes(1));
    return simulator.getNanoTime();
  }
}
