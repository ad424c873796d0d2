package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Disk;
import io.seglog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a store of format version 1 that lost power. Its pack files are out of log order and hold
 * several copies of some batches.
 */
final class FormatUpgradeTest {
  private static final int SEGMENT_COUNT = 6;

  private final StoreFixture fixture = new StoreFixture(1);

  @ParameterizedTest
  @ValueSource(ints = {32 << 10, 128 << 10, 1 << 20})
  void readsAndCleansStoreOfVersion1(int fileBytes) throws IOException {
    fixture.settings = fixture.settings.withValue(StorageSettings.FILE_BYTES, fileBytes);
    extractStore();
    fixture.openStore();
    assertSegmentsFrom(0);

    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runFor(Duration.ofMinutes(2));
    assertThat(fixture.getMetric("cleaner_passes")).isPositive();
    assertSegmentsFrom(1);

    fixture.restartAfterPowerLoss();
    assertThat(fixture.getMetric("rebuilt_indexes")).isZero();
    assertSegmentsFrom(1);
  }

  /**
   * A pack file of version 1 is ordered by its own number, and thus after the log files that were
   * started before it but hold later batches.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 36, 52, 68})
  void readsActiveSegmentWhosePackFileFollowsLaterBatches(int laterRoundCount) throws IOException {
    fixture.openStore().appendRounds(36, 1, 10);
    fixture.simulator.runFor(Duration.ofSeconds(10));
    fixture.appendRounds(laterRoundCount, 1, 10);
    fixture.simulator.runUntil(
        () -> fixture.getMetric("reclaimed_files") == 2, StoreFixture.TIMEOUT);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    killAndDowngradeStore();

    fixture.openStore().appendRounds(1, 1, 10);
    fixture.appendRecord(1, 20_000);
    fixture.awaitDurability();

    assertEveryBatchIsFound(37L + laterRoundCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 166, 182, 198})
  void readsReplayedFilesThatHavePackFilesBetweenThem(int roundCount) throws IOException {
    fixture.openStore();
    for (int round = 0; round < roundCount; round++) {
      fixture.appendRounds(1, 10, 10);
      fixture.simulator.runFor(Duration.ofMillis(750));
    }
    killAndDowngradeStore();

    fixture.openStore();

    assertEveryBatchIsFound(roundCount);
  }

  private void killAndDowngradeStore() throws IOException {
    fixture.machine.killProcess();
    assertThat(fixture.listFiles(".pack")).isNotEmpty();
    fixture.downgradeStore();
  }

  private void assertEveryBatchIsFound(long recordCount) {
    StoredSegment segment = fixture.getSegment(0);
    for (long offset = 0; offset < segment.getEndOffset(); offset++) {
      byte[] batch = fixture.readBatches(segment, offset, offset + 1, 1).getValue();
      assertThat(StoreFixture.wrapBatch(batch).getBaseOffset()).isEqualTo(offset);
    }
    fixture.assertContents(0, recordCount);
  }

  private void extractStore() throws IOException {
    fixture.disk.createDirectory("segments-0");
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/store-version-1.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        try (DiskFile file = fixture.disk.openFile(entry.getName(), Disk.OpenOption.CREATE)) {
          file.write(ByteBuffer.wrap(archive.readAllBytes()), 0);
          file.sync();
        }
      }
    }
  }

  private void assertSegmentsFrom(int firstRangeIndex) {
    for (int rangeIndex = firstRangeIndex; rangeIndex < SEGMENT_COUNT; rangeIndex++) {
      StoredSegment segment = fixture.getSegment(rangeIndex);
      List<byte[]> expected = new ArrayList<>();
      for (long offset = 0; offset < (rangeIndex == 0 ? 4800 : 400); offset++) {
        expected.add(fixture.createBatch(offset, 1, 0, 1000 * offset + rangeIndex));
      }
      assertThat(fixture.readSegment(segment).getValue())
          .isEqualTo(StoreFixture.concatenateBatches(expected));
      for (int offset = 0; offset < expected.size(); offset += 7) {
        assertThat(fixture.readBatches(segment, offset, offset + 1L, 1).getValue())
            .isEqualTo(expected.get(offset));
      }
      assertThat(segment.isDamaged()).isFalse();
    }
  }
}
