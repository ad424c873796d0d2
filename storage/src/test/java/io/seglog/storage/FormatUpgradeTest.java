package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens stores that lost power: one of format version 1, whose pack files are out of log order and
 * hold several copies of some batches, and the same store after release 0.1.0 upgraded and extended
 * it, which has data files of both versions.
 */
final class FormatUpgradeTest {
  private static final int SEGMENT_COUNT = 6;

  private final StoreFixture fixture = new StoreFixture(1);

  @ParameterizedTest
  @CsvSource({
    "1, 400, 32KiB",
    "1, 400, 128KiB",
    "1, 400, 1MiB",
    "1-to-2, 800, 32KiB",
    "1-to-2, 800, 1MiB"
  })
  void readsAndCleansStoreOfEarlierVersion(String version, int recordCount, String fileBytes)
      throws IOException {
    fixture.settings = fixture.settings.withValue(StorageSettings.FILE_BYTES, fileBytes);
    extractStore(version);
    fixture.openStore();
    assertSegmentsFrom(0, recordCount);
    fixture.machine.cutPower();
    fixture.openStore();
    assertSegmentsFrom(0, recordCount);

    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runFor(Duration.ofMinutes(2));
    assertThat(fixture.getMetric("cleaner_passes")).isPositive();
    assertSegmentsFrom(1, recordCount);

    fixture.restartAfterPowerLoss();
    assertThat(fixture.getMetric("rebuilt_indexes")).isZero();
    assertSegmentsFrom(1, recordCount);
  }

  @Test
  void completesUpgradeAfterPowerLossAtEachStep() throws IOException {
    extractStore("1-to-2");
    var result = new AtomicReference<Result<SegmentStore>>();
    for (int stepCount = 0; result.get() == null; stepCount++) {
      fixture.startOpening(result::set);
      fixture.disk.runAfterModifications(stepCount, fixture.machine::cutPower);
      fixture.simulator.runUntil(
          () -> result.get() != null || !fixture.machine.isProcessRunning(), StoreFixture.TIMEOUT);
    }

    fixture.restartAfterPowerLoss();

    assertSegmentsFrom(0, 800);
  }

  @Test
  void removesFilesThatHoldOnlyDuplicatesOfDeletedReplicas() throws IOException {
    extractStore("1-to-2");
    fixture.settings = fixture.settings.withValue(StorageSettings.BACKGROUND_BYTES_PER_SECOND, 0);
    fixture.openStore().store.listSegments().forEach(fixture.store::deleteSegment);

    fixture.simulator.runFor(Duration.ofHours(1));

    assertThat(fixture.listFiles(".pack")).isEmpty();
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
        () -> fixture.getMetric("reclaimed_files") >= 2, StoreFixture.TIMEOUT);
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

  private void extractStore(String version) throws IOException {
    fixture.disk.createDirectory("segments-0");
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("/store-version-" + version + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        try (DiskFile file = fixture.disk.openFile(entry.getName(), Disk.OpenOption.CREATE)) {
          file.write(ByteBuffer.wrap(archive.readAllBytes()), 0);
          file.sync();
        }
      }
    }
    fixture.disk.syncDirectory("");
    fixture.disk.syncDirectory("segments-0");
  }

  private void assertSegmentsFrom(int firstRangeIndex, int recordCount) {
    for (int rangeIndex = firstRangeIndex; rangeIndex < SEGMENT_COUNT; rangeIndex++) {
      StoredSegment segment = fixture.getSegment(rangeIndex);
      List<byte[]> expected = new ArrayList<>();
      for (long offset = 0; offset < recordCount + (rangeIndex == 0 ? 4400 : 0); offset++) {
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
