package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.storage.SegmentStore.Health;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The maintenance worker blocks, as in the read of a weak sector, while log writes stay fast. */
final class BlockedWorkerTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int CACHE_BYTES = 8 << 20;

  private final StoreFixture fixture = new StoreFixture(1);
  private final SimulatedProcess process;

  BlockedWorkerTest() {
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, CACHE_BYTES)
            .withValue(StorageSettings.FILE_BYTES, FILE_BYTES)
            .withValue(StorageSettings.RESERVED_BYTES, 16 * FILE_BYTES);
    fixture.openStore();
    process = fixture.machine.getProcess();
    process.pauseThreads("seglog-maintenance");
  }

  @Test
  void takesLargeBatchesInBoundedMemory() {
    int roundCount = 240;
    for (int round = 0; round < roundCount; round++) {
      fixture.appendRecord(2, 300);
      fixture.appendRounds(1, 2, 130_000);
    }

    assertThat(process.getBufferBytes()).isLessThan(2L * CACHE_BYTES);

    process.resumeThreads();
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.getMetric("retained_cache_bytes")).isZero();
    fixture.restartAfterPowerLoss();
    for (int rangeIndex = 0; rangeIndex < 3; rangeIndex++) {
      fixture.assertContents(rangeIndex, roundCount);
    }
  }

  /** The unwritten indexes of small chunks are almost half as large as the chunks. */
  @Test
  void reportsHungDiskUntilIndexesOfSmallBatchesAreWritten() {
    int segmentCount = 1000;
    int roundCount = 0;
    for (; roundCount < 400 && !fixture.store.isBacklogged(); roundCount++) {
      for (int rangeIndex = 0; rangeIndex < segmentCount; rangeIndex++) {
        fixture.appendRecord(rangeIndex, 20);
      }
      fixture.simulator.runFor(Duration.ofMillis(10));
    }
    fixture.simulator.runFor(Duration.ofSeconds(4));

    assertThat(process.getBufferBytes()).isLessThan(2L * CACHE_BYTES);
    assertThat(fixture.store.getHealth()).isEqualTo(Health.HUNG);

    process.resumeThreads();
    assertThat(fixture.awaitDurability().isSuccess()).isTrue();
    assertThat(fixture.store.getHealth()).isEqualTo(Health.HEALTHY);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(0, roundCount);
    fixture.assertContents(segmentCount - 1, roundCount);
  }
}
