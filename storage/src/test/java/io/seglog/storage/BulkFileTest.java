package io.seglog.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import io.seglog.storage.context.StoreLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Log files of large chunks, which grow to four times {@link #FILE_BYTES} and are never sorted. */
final class BulkFileTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int LARGE_VALUE_BYTES = 130_000;
  private static final int SMALL_VALUE_BYTES = 300;
  private static final int SMALL_INDEX = 2;

  /** A round has two large batches, so this many fill a file. */
  private static final int ROUNDS_PER_FILE = 16;

  // Kafka's Java producer fills its default batch of 16 KiB with whole records.
  private static final int KAFKA_BATCH_BYTES = 15_000;
  private static final int KAFKA_SEGMENT_COUNT = 12;
  private static final int KAFKA_ROUND_COUNT = 200;

  private StoreFixture fixture = openStore(1);

  @ParameterizedTest(name = "hasSmallBatches={0}")
  @ValueSource(booleans = {false, true})
  void writesLargeBatchesOnceAlsoAfterRestart(boolean hasSmallBatches) {
    appendRounds(8 * ROUNDS_PER_FILE, hasSmallBatches);
    fixture.simulator.runFor(Duration.ofMinutes(5));

    assertThat((double) fixture.getMetric("written_bytes") / fixture.getMetric("appended_bytes"))
        .isLessThan(1.05);
    assertThat(fixture.getMetric("bulk_files")).isEqualTo(8);

    fixture.restartAfterPowerLoss();
    fixture.simulator.runFor(Duration.ofMinutes(5));

    // The catalog has no entry for the last complete file.
    assertThat(fixture.getMetric("written_bytes")).isLessThan(5L * FILE_BYTES);
    assertContents(8 * ROUNDS_PER_FILE, hasSmallBatches);
  }

  @Test
  void keepsLargeBulkFilesAtTheirRegularSizeInSmallStore() {
    fixture.closeStore();
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, 64 * FILE_BYTES)
            .withValue(StorageSettings.FILE_BYTES, 16 * FILE_BYTES)
            .withValue(StorageSettings.RESERVED_BYTES, 64 * FILE_BYTES);
    fixture.openStore();

    appendRounds(9 * ROUNDS_PER_FILE, false);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    // The 36 MiB would fill one file that has grown to the size of a pack file.
    assertThat(fixture.getMetric("bulk_files")).isEqualTo(2);
    assertThat(fixture.getMetric("cleaner_passes")).isZero();
    assertContents(9 * ROUNDS_PER_FILE, false);
  }

  @ParameterizedTest(name = "fileCount={0}")
  @CsvSource({"0, 16", "128, 64", "1024, 512", "1000000, 2047"})
  void raisesGrowthLimitWithFileCount(int fileCount, int expectedMib) {
    StoreLimits limits = StorageSettings.deriveLimits(Settings.DEFAULTS, 1);

    assertThat(limits.getGrowthLimitBytes(fileCount) >> 20).isEqualTo(expectedMib);
  }

  @Test
  void writesDefaultKafkaBatchesOnceAndFreesThemIfSpaceIsLow() {
    fixture.appendRounds(KAFKA_ROUND_COUNT, KAFKA_SEGMENT_COUNT, KAFKA_BATCH_BYTES);
    fixture.simulator.runFor(Duration.ofMinutes(5));

    assertThat((double) fixture.getMetric("written_bytes") / fixture.getMetric("appended_bytes"))
        .isLessThan(1.05);

    long usedBytes = fixture.disk.getUsedBytes();
    long deletedBytes = fixture.getSegment(5).getSizeBytes();
    fixture.disk.limitFreeBytes(20L * FILE_BYTES);
    fixture.store.deleteSegment(fixture.getSegment(5));
    fixture.simulator.runFor(Duration.ofSeconds(30));

    assertThat(usedBytes - fixture.disk.getUsedBytes()).isGreaterThan(deletedBytes * 9 / 10);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(4, KAFKA_ROUND_COUNT);
    fixture.assertContents(6, KAFKA_ROUND_COUNT);
  }

  @Test
  void sortsDefaultKafkaBatchesWhileSpaceIsLow() {
    fixture.disk.limitFreeBytes(47L * FILE_BYTES);
    fixture.simulator.runFor(Duration.ofSeconds(2));

    fixture.appendRounds(40, KAFKA_SEGMENT_COUNT, KAFKA_BATCH_BYTES);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getMetric("bulk_files")).isZero();
    assertThat(fixture.listFiles(".pack")).isNotEmpty();
    fixture.assertContents(0, 40);
  }

  @ParameterizedTest(name = "isBadSector={0}")
  @ValueSource(booleans = {false, true})
  void concurrentReadsOfScatteredBatchesEndAtDamage(boolean isBadSector) throws IOException {
    fixture.appendRounds(10, KAFKA_SEGMENT_COUNT, KAFKA_BATCH_BYTES);
    byte[] intactBatches = fixture.readBatches(fixture.getSegment(0), 0, 3, FILE_BYTES).getValue();
    byte[] batch = fixture.readBatches(fixture.getSegment(0), 3, 4, 1).getValue();
    fixture.appendRounds(KAFKA_ROUND_COUNT - 10, KAFKA_SEGMENT_COUNT, KAFKA_BATCH_BYTES);
    fixture.closeStore();
    String path = fixture.listFiles(".log").getFirst();
    byte[] contents = fixture.readFiles().get(path);
    int damageIndex =
        new String(contents, ISO_8859_1).indexOf(new String(batch, ISO_8859_1)) + batch.length / 2;
    if (isBadSector) {
      fixture.disk.createBadSector(path, damageIndex);
    } else {
      contents[damageIndex] ^= 1;
      fixture.writeFile(path, contents);
    }
    fixture.openStore();

    StoredSegment segment = fixture.getSegment(0);
    assertThat(fixture.readBatches(segment, 0, 10, FILE_BYTES).getValue()).isEqualTo(intactBatches);
    assertThat(segment.isDamaged()).isTrue();
    fixture.assertContents(1, KAFKA_ROUND_COUNT);
  }

  @Test
  void readsSmallBatchesFromSupplementOrFromOriginalsIfIndexIsLost() throws IOException {
    appendRounds(4 * ROUNDS_PER_FILE, true);
    fixture.closeStore();
    fixture.openStore();
    long initialBytes = fixture.getMetric("read_bytes");

    fixture.assertContents(SMALL_INDEX, 4 * ROUNDS_PER_FILE);

    assertThat(fixture.getMetric("read_bytes") - initialBytes)
        .isLessThan(2 * fixture.getSegment(SMALL_INDEX).getSizeBytes());
    deleteIndexesAndRestart();
    assertContents(4 * ROUNDS_PER_FILE, true);
  }

  @Test
  void sortsFilesWithManySmallBatches() {
    for (int round = 0; round < 4 * ROUNDS_PER_FILE; round++) {
      for (int rangeIndex = 3; rangeIndex < 13; rangeIndex++) {
        fixture.appendRecord(rangeIndex, 3000);
      }
      appendRounds(1, false);
    }
    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getMetric("bulk_files")).isZero();
    assertThat(fixture.listFiles(".pack")).hasSizeGreaterThanOrEqualTo(3);
    fixture.assertContents(5, 4 * ROUNDS_PER_FILE);
  }

  /** Each frame is one block, which is mostly padding. */
  @Test
  void sortsFilesOfSlowSmallBatchesAtTheirRegularSize() {
    int frameCount = 9 * FILE_BYTES / Disk.BLOCK_SIZE_BYTES;
    fixture.appendRounds(frameCount, 1, 50);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getMetric("bulk_files")).isZero();
    assertThat(fixture.listFiles(".pack")).isNotEmpty();
    fixture.assertContents(0, frameCount);
  }

  @ParameterizedTest(name = "deletedIndex={0}")
  @ValueSource(ints = {0, 1})
  void freesDeletedSegmentWithHolesAndRebuildsIndexesAroundThem(int deletedIndex)
      throws IOException {
    appendRounds(8 * ROUNDS_PER_FILE, true);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    long deletedBytes = fixture.getSegment(deletedIndex).getSizeBytes();

    fixture.store.deleteSegment(fixture.getSegment(deletedIndex));
    fixture.simulator.runFor(Duration.ofSeconds(10));

    assertThat(fixture.getMetric("punched_bytes")).isGreaterThan(deletedBytes * 9 / 10);
    assertThat(fixture.getMetric("cleaner_passes")).isZero();
    for (int round = 0; round < 2 * ROUNDS_PER_FILE; round++) {
      fixture.appendRecord(3, 2 * LARGE_VALUE_BYTES);
      fixture.awaitDurability();
    }
    deleteIndexesAndRestart();
    fixture.assertContents(1 - deletedIndex, 8 * ROUNDS_PER_FILE);
    fixture.assertContents(SMALL_INDEX, 8 * ROUNDS_PER_FILE);
  }

  @Test
  void freesPartialBlocksAroundHolesIfSpaceIsLow() {
    appendRounds(8 * ROUNDS_PER_FILE, false);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.disk.limitFreeBytes(20L * FILE_BYTES);

    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runFor(Duration.ofSeconds(30));

    assertThat(fixture.disk.getUsedBytes())
        .isLessThan(fixture.getSegment(1).getSizeBytes() * 102 / 100);
    fixture.assertContents(1, 8 * ROUNDS_PER_FILE);
  }

  @Test
  void recyclesBulkFilesOnlyForLargeChunksAndIgnoresTheirStaleSupplements() {
    appendRounds(4 * ROUNDS_PER_FILE, true);
    fixture.store.listSegments().forEach(fixture.store::deleteSegment);
    fixture.simulator.runFor(Duration.ofSeconds(2));
    assertThat(fixture.listFiles(".spare")).hasSize(4);

    appendRounds(3 * ROUNDS_PER_FILE + 1, true);

    assertThat(fixture.getMetric("recycled_files")).isEqualTo(3);
    fixture.restartAfterPowerLoss();
    assertContents(3 * ROUNDS_PER_FILE + 1, true);
  }

  @Test
  void freesStaleEndOfRecycledFileThatEndsEarly() {
    appendRounds(4 * ROUNDS_PER_FILE, false);
    fixture.store.listSegments().forEach(fixture.store::deleteSegment);
    fixture.simulator.runFor(Duration.ofSeconds(2));
    appendRounds(ROUNDS_PER_FILE + 1, false);
    assertThat(fixture.getMetric("recycled_files")).isOne();
    fixture.disk.limitFreeBytes(30L * FILE_BYTES);
    fixture.simulator.runFor(Duration.ofSeconds(2));

    // Low space ends the recycled file after its first unit, and a later checkpoint covers it.
    appendRounds(ROUNDS_PER_FILE, false);
    fixture.simulator.runFor(Duration.ofMinutes(2));

    long liveBytes = 2 * fixture.getSegment(0).getSizeBytes();
    assertThat(fixture.disk.getUsedBytes()).isLessThan(liveBytes + FILE_BYTES);
    assertContents(2 * ROUNDS_PER_FILE + 1, false);
  }

  @Test
  void losesOnlyDamagedBatchOfChunkInSupplement() throws IOException {
    appendRounds(ROUNDS_PER_FILE, true);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    byte[] batch = fixture.readBatches(fixture.getSegment(SMALL_INDEX), 5, 6, 1).getValue();
    appendRounds(3 * ROUNDS_PER_FILE, true);
    fixture.closeStore();
    String path = fixture.listFiles(".log").getFirst();
    byte[] contents = fixture.readFiles().get(path);
    int copyIndex = new String(contents, ISO_8859_1).lastIndexOf(new String(batch, ISO_8859_1));
    contents[copyIndex + batch.length / 2] ^= 1;
    fixture.writeFile(path, contents);
    fixture.openStore();

    StoredSegment segment = fixture.getSegment(SMALL_INDEX);
    assertThat(
            LongStream.range(0, segment.getEndOffset())
                .filter(offset -> fixture.readBatches(segment, offset, offset + 1, 1).isFailure()))
        .containsExactly(5L);
    fixture.assertContents(0, 4 * ROUNDS_PER_FILE);
  }

  @Test
  void sortsFileWhoseSupplementFindsNoSpace() {
    fixture.closeStore();
    fixture.diskWrapper =
        disk ->
            StoreFixture.observeOpenedFiles(
                disk,
                (path, options) -> {
                  if (path.endsWith(".log") && options.contains(OpenOption.FAIL_IF_FULL)) {
                    throw new IOException("No space left on device");
                  }
                });
    fixture.openStore();

    appendRounds(4 * ROUNDS_PER_FILE, true);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getMetric("bulk_files")).isZero();
    assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.HEALTHY);
    assertThat(fixture.listFiles(".pack")).hasSizeGreaterThanOrEqualTo(2);
    assertContents(4 * ROUNDS_PER_FILE, true);
  }

  @ParameterizedTest
  @EnumSource(UnsyncedDataPolicy.class)
  void losesNothingAtAnyStepOfSupplementIndexCheckpointAndHoles(UnsyncedDataPolicy policy) {
    for (int stepCount = 0; ; stepCount++) {
      fixture = openStore(stepCount);
      appendRounds(ROUNDS_PER_FILE, true);
      fixture.disk.runAfterModifications(stepCount, () -> fixture.machine.cutPower(policy));
      fixture.simulator.runFor(Duration.ofSeconds(20));
      if (fixture.machine.isProcessRunning()) {
        fixture.store.deleteSegment(fixture.getSegment(0));
        fixture.simulator.runFor(Duration.ofSeconds(5));
      }
      if (fixture.machine.isProcessRunning()) {
        assertThat(fixture.getMetric("bulk_files")).isOne();
        assertThat(fixture.getMetric("punched_bytes")).isPositive();
        return;
      }

      fixture.openStore();

      for (StoredSegment segment : fixture.store.listSegments()) {
        fixture.assertContents(segment.getSegmentId().rangeId().index(), ROUNDS_PER_FILE);
      }
      assertThat(fixture.store.getSegmentCount()).isGreaterThanOrEqualTo(2);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateFuzzSeeds")
  void returnsNoWrongBatchAfterRandomDamage(long seed) throws IOException {
    fixture = openStore(seed);
    appendRounds(2 * ROUNDS_PER_FILE, true);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.getMetric("bulk_files")).isPositive();
    Map<SegmentId, byte[]> expectedContents = new HashMap<>();
    for (StoredSegment segment : fixture.store.listSegments()) {
      expectedContents.put(segment.getSegmentId(), fixture.readSegment(segment).getValue());
    }
    fixture.closeStore();
    RandomGenerator random = fixture.simulator.getRandom();
    for (String path : fixture.disk.listFiles()) {
      if (path.matches(".*[.](log|index)") && random.nextBoolean()) {
        damageFileEnd(path, random);
      }
    }

    Result<SegmentStore> opened = fixture.tryOpenStore();

    if (opened.isFailure()) {
      assertThat(opened.getFailure().getCode()).isEqualTo(ErrorCode.DATA_DAMAGED);
      return;
    }
    fixture.store = opened.getValue();
    expectedContents.forEach((segmentId, expected) -> {
      StoredSegment segment = fixture.store.findSegment(segmentId);
      Result<byte[]> actual = fixture.readSegment(segment);
      assertThat(
              actual.hasErrorCode(ErrorCode.DATA_DAMAGED)
                  || Arrays.equals(actual.getValue(), expected))
          .as("whether segmentId=%s is intact or reported as damaged", segmentId)
          .isTrue();
    });
  }

  static LongStream generateFuzzSeeds() {
    return LongStream.range(0, Integer.getInteger("seglog.fuzz.rounds", 3000) / 200);
  }

  /** Prefers the end, which has the supplement, and the starts of blocks, which have headers. */
  private void damageFileEnd(String path, RandomGenerator random) throws IOException {
    long sizeBytes;
    try (DiskFile file = fixture.disk.openFile(path)) {
      sizeBytes = file.getSizeBytes();
    }
    long position = sizeBytes - (long) Math.pow((double) sizeBytes, random.nextDouble(0.5, 1));
    fixture.disk.flipBit(
        path,
        random.nextBoolean()
            ? position
            : Math.min(position, (position & -Disk.BLOCK_SIZE_BYTES) + random.nextInt(64)));
  }

  private static StoreFixture openStore(long seed) {
    var fixture = new StoreFixture(seed);
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, 8 * FILE_BYTES)
            .withValue(StorageSettings.FILE_BYTES, FILE_BYTES)
            .withValue(StorageSettings.RESERVED_BYTES, 16 * FILE_BYTES);
    return fixture.openStore();
  }

  /** Each round is one frame. */
  private void appendRounds(int roundCount, boolean hasSmallBatches) {
    for (int round = 0; round < roundCount; round++) {
      if (hasSmallBatches) {
        fixture.appendRecord(SMALL_INDEX, SMALL_VALUE_BYTES);
      }
      fixture.appendRounds(1, 2, LARGE_VALUE_BYTES);
    }
  }

  private void assertContents(int roundCount, boolean hasSmallBatches) {
    for (int rangeIndex : hasSmallBatches ? List.of(0, 1, SMALL_INDEX) : List.of(0, 1)) {
      fixture.assertContents(rangeIndex, roundCount);
    }
  }

  private void deleteIndexesAndRestart() throws IOException {
    fixture.closeStore();
    for (String path : fixture.listFiles(".index")) {
      fixture.disk.deleteFile(path);
    }
    fixture.disk.syncDirectory("segments-0");
    fixture.openStore();
  }
}
