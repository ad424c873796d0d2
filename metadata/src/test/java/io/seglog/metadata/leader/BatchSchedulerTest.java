package io.seglog.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchSchedulerTest {
  private final Simulator simulator = new Simulator(1);
  private final List<List<OperationClass>> batches = new ArrayList<>();
  private final List<OperationClass> rejectedItems = new ArrayList<>();
  private final BatchScheduler<OperationClass> scheduler =
      new BatchScheduler<>(
          simulator.createEnvironment("host").eventLoop(),
          (items, _) -> batches.add(items),
          rejectedItems::add);

  @BeforeEach
  void saturateScheduler() {
    for (OperationClass operationClass :
        List.of(OperationClass.OFFSET_CHANGE, OperationClass.SEAL)) {
      for (int count = 0; count < 10_000; count++) {
        scheduler.addItem(operationClass, operationClass, 1000);
      }
    }
    simulator.runFor(Duration.ofMillis(1));
  }

  @Test
  void prefersSealsWithoutStarvingOffsetCommits() {
    List<OperationClass> batch = batches.getFirst();
    int commitCount = Collections.frequency(batch, OperationClass.OFFSET_CHANGE);

    assertThat(batch).startsWith(OperationClass.SEAL);
    assertThat(commitCount).isPositive();
    assertThat(Collections.frequency(batch, OperationClass.SEAL)).isEqualTo(16 * commitCount);
  }

  @Test
  void rejectsExactlyTheUnstartedItemsOnClose() {
    scheduler.close();

    assertThat(batches).hasSize(3);
    assertThat(rejectedItems).hasSize(20_000 - batches.stream().mapToInt(List::size).sum());
    assertThat(scheduler.getQueuedBytes(OperationClass.SEAL)).isZero();
  }

  @Test
  void runsOneBatchAtATimeOnSaturatedLoop() {
    SimulatedMachine machine = simulator.addMachine("busy");
    machine.getCpu().setCoreCount(0.01);
    EventLoop eventLoop = machine.startProcess().createEnvironment("loop").eventLoop();
    for (int count = 0; count < 100; count++) {
      eventLoop.scheduleRepeating(Duration.ofMillis(1).toNanos(), () -> {});
    }
    simulator.runFor(Duration.ofSeconds(1));
    var startedBatches = new ArrayList<List<Integer>>();
    var busyScheduler =
        new BatchScheduler<Integer>(eventLoop, (items, _) -> startedBatches.add(items), _ -> {});

    for (int item = 0; item < 3; item++) {
      busyScheduler.addItem(OperationClass.SEAL, item, 1000);
      simulator.runFor(Duration.ofMillis(200));
    }

    assertThat(startedBatches).containsExactly(List.of(0));
  }

  @Test
  void keepsLargeItemsOfAllClassesWithinOneRaftEntry() {
    var sizeBatches = new ArrayList<List<Integer>>();
    var sizeScheduler =
        new BatchScheduler<Integer>(
            simulator.createEnvironment("large").eventLoop(),
            (items, _) -> sizeBatches.add(items),
            _ -> {});
    int sealBytes = OperationValidator.MAX_SEAL_BYTES;
    sizeScheduler.addItem(OperationClass.SEAL, sealBytes, sealBytes);
    sizeScheduler.addItem(OperationClass.OFFSET_CHANGE, 3 << 20, 3 << 20);

    simulator.runFor(Duration.ofMillis(1));

    assertThat(sizeBatches).containsExactly(List.of(sealBytes), List.of(3 << 20));
  }
}
