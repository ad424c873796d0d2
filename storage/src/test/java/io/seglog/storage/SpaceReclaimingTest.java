package io.seglog.storage;

import static io.seglog.storage.StoreFixture.FILE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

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
  void boundsExtentCountAsSparseSegmentsGrow() {
    fixture.appendRounds(2000, 20, 10);
    fixture.simulator.runFor(Duration.ofSeconds(1));

    Replica replica = ((SegmentHandle) fixture.getSegment(0)).replica;
    assertThat(replica.getExtentsFrom(0)).hasSizeLessThan(40);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(0, 2000);
  }
}
