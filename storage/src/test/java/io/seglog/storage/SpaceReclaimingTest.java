package io.seglog.storage;

import static io.seglog.storage.StoreFixture.FILE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.storage.inventory.Replica;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** File recycling and the cleaner. */
final class SpaceReclaimingTest {
  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void ignoresStaleFramesInRecycledFile() {
    fixture.appendRounds(100, 1, 3000);
    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.appendRounds(20, 1, 100);
    assertThat(fixture.getMetric("recycled_files")).isPositive();

    fixture.restartAfterPowerLoss();

    fixture.assertContents(0, 20);
  }

  @Test
  void reclaimsFilesPinnedBySparseSegment() {
    for (int round = 0; round < 1000; round++) {
      fixture.appendRecord(1, 3000);
      fixture.appendRounds(1, 1, 10);
    }

    fixture.store.deleteSegment(fixture.getSegment(1));
    fixture.simulator.runFor(Duration.ofMinutes(3));

    assertThat(fixture.disk.getUsedBytes()).isLessThan(6 * FILE_BYTES);
    fixture.assertContents(0, 1000);
  }

  @Test
  void deletesSpareFilesOnlyAfterTheyStayUnused() {
    fixture.appendRounds(200, 1, 3000);
    fixture.store.deleteSegment(fixture.getSegment(0));

    fixture.simulator.runFor(Duration.ofSeconds(5));
    assertThat(fixture.listFiles(".spare")).hasSizeGreaterThan(10);

    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.listFiles(".spare")).hasSize(1);
  }

  @Test
  void deletesFileThatNeedsSeveralTruncations() {
    fixture.appendRounds(2, 1, 9 << 20);
    fixture.appendRounds(20, 1, 3000);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    fixture.store.deleteSegment(fixture.getSegment(0));

    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getMetric("cleaner_passes")).isPositive();
    assertThat(fixture.listFiles(".pack")).isEmpty();
  }

  @Test
  void findsEveryBatchOfSegmentThatSkipsFilesBeforeAndAfterCleaning() {
    for (int offset = 0; offset < 40; offset++) {
      fixture.appendRecord(1, 10);
      fixture.appendRounds(fixture.simulator.getRandom().nextInt(20), 1, FILE_BYTES);
    }

    for (int round = 0; round < 2; round++) {
      for (long offset = 0; offset < 40; offset++) {
        byte[] batch = fixture.readBatches(fixture.getSegment(1), offset, 40, 1).getValue();
        assertThat(StoreFixture.wrapBatch(batch).getBaseOffset()).isEqualTo(offset);
      }
      fixture.assertContents(1, 40);
      fixture.simulator.runFor(Duration.ofMinutes(1));
    }
  }

  @Test
  void boundsSpanCountAsSparseSegmentsGrow() {
    fixture.appendRounds(2000, 20, 10);
    fixture.simulator.runFor(Duration.ofSeconds(1));

    Replica replica = ((SegmentHandle) fixture.getSegment(0)).replica;
    assertThat(replica.getSpansFrom(0)).hasSizeLessThan(5);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(0, 2000);
  }
}
