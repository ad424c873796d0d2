package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs of a start and of a checkpoint do not depend on the amount of stored data. */
final class CatalogScaleTest {
  /** Fills three pages of the catalog. */
  private static final int SEGMENT_COUNT = 10_000;

  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void opensWithoutReadingIndexesOfCatalogedFiles() throws IOException {
    fixture.appendRounds(2000, 2, 1500);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    List<String> indexPaths = fixture.listFiles(".index");
    for (String path : indexPaths) {
      fixture.disk.deleteFile(path);
    }

    fixture.openStore();

    assertThat(indexPaths).hasSizeGreaterThan(100);
    assertThat(fixture.listFiles(".index")).hasSizeLessThan(2);
    assertThat(fixture.getSegment(1).findScanOffset(1000)).isBetween(950L, 1000L);
    fixture.assertContents(1, 2000);
  }

  @Test
  void writesLittleOfLargeCatalogAtEachCheckpoint() {
    fixture.appendRounds(1, SEGMENT_COUNT, 10);
    fixture.appendRounds(500, 1, 3500);
    long writtenBytes = fixture.getMetric("written_bytes");
    long checkpointCount = fixture.getMetric("checkpoints");

    fixture.appendRounds(320, 1, 3500);

    assertThat(fixture.getMetric("checkpoints") - checkpointCount).isBetween(19L, 20L);
    assertThat(fixture.getMetric("written_bytes") - writtenBytes).isLessThan(2 * 320 * 4096);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROP_ALL", "DESTROY"})
  void keepsReplicasAfterPowerLossWhilePagesAreRewrittenAndRemoved(UnsyncedDataPolicy policy) {
    fixture.appendRounds(1, SEGMENT_COUNT, 10);
    int firstLiveIndex = 1;
    for (int stepCount = 0; stepCount < 90; stepCount += 3) {
      for (int limitIndex = firstLiveIndex + 300; firstLiveIndex < limitIndex; firstLiveIndex++) {
        fixture.store.deleteSegment(fixture.getSegment(firstLiveIndex));
      }
      fixture.awaitDurability();
      fixture.machine.cutPower(policy);
      fixture.startOpening(_ -> {});
      fixture.disk.runAfterModifications(stepCount, () -> fixture.machine.cutPower(policy));
      fixture.simulator.runFor(Duration.ofSeconds(1));

      fixture.restartAfterPowerLoss();

      assertThat(fixture.store.getSegmentCount()).isEqualTo(1 + SEGMENT_COUNT - firstLiveIndex);
      fixture.assertContents(firstLiveIndex, 1);
    }
    assertThat(fixture.listFiles("000000000002.catalog")).isEmpty();
  }

  @Test
  void opensWithOneDamagedCopyOfPageButNotWithTwo() {
    fixture.appendRounds(1, SEGMENT_COUNT, 10);
    fixture.restartAfterPowerLoss();
    String pagePath = fixture.listFiles("000000000002.catalog").getFirst();
    fixture.disk.createRandomBadSector(pagePath);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getSegmentCount()).isEqualTo(SEGMENT_COUNT);

    fixture.closeStore();
    fixture.disk.flipRandomBit(pagePath);
    fixture.disk.flipRandomBit(pagePath + "-copy");

    assertThat(fixture.tryOpenStore().hasErrorCode(ErrorCode.DATA_DAMAGED)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsPagesWhoseCopiesAreBothDamagedWhileOpen(boolean hasBadSector) {
    fixture.appendRounds(1, 5000, 10);
    fixture.appendRounds(400, 1, 3500);
    fixture.restartAfterPowerLoss();
    List<String> pagePaths = fixture.listFiles(".catalog");
    assertThat(pagePaths).hasSize(3);
    for (String path : pagePaths) {
      fixture.disk.flipRandomBit(path + "-copy");
      if (hasBadSector) {
        fixture.disk.createBadSector(path, 0);
      } else {
        fixture.disk.flipRandomBit(path);
      }
    }

    for (int rangeIndex = 100; rangeIndex < 5000; rangeIndex += 100) {
      fixture.store.deleteSegment(fixture.getSegment(rangeIndex));
      fixture.appendRecord(rangeIndex + 1, 10);
    }
    fixture.appendRounds(800, 1, 3500);

    assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.HEALTHY);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getSegmentCount()).isEqualTo(5000 - 49);
    fixture.assertContents(0, 1201);
    for (int rangeIndex = 100; rangeIndex < 5000; rangeIndex += 100) {
      fixture.assertContents(rangeIndex + 1, 2);
      fixture.assertContents(rangeIndex + 2, 1);
    }
  }

  @Test
  void countsDeletedReplicasUntilTheirNumberForcesCheckpoint() {
    // The deletions fill no log file, which would also lead to a checkpoint.
    fixture.closeStore();
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.FILE_BYTES, "16MiB")
            .withValue(StorageSettings.CACHE_BYTES, "8MiB");
    fixture.openStore();
    fixture.appendRounds(1, SEGMENT_COUNT, 10);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    fixture.store.listSegments().forEach(fixture.store::deleteSegment);

    assertThat(fixture.getMetric("state_bytes")).isGreaterThan(SEGMENT_COUNT * 128L);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.getMetric("state_bytes")).isLessThan(SEGMENT_COUNT * 8L);
  }

  @Test
  void countsSpansAndFilesTowardStateBytes() {
    fixture.appendRounds(1, 1, 10);
    long emptyBytes = fixture.getMetric("state_bytes");
    fixture.appendRounds(1600, 1, 3500);
    assertThat(fixture.getMetric("state_bytes") - emptyBytes).isBetween(100L * 180, 100L * 220);
  }
}
