package io.seglog.storage;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;
import static io.seglog.storage.StoreFixture.FILE_BYTES;
import static io.seglog.storage.StoreFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A backup has the intact index of a data file that changed while it was copied. The restored store
 * must mark exactly the unreadable replicas when it opens.
 */
@ParameterizedClass(name = "restoresOrigins={0}")
@ValueSource(booleans = {false, true})
final class TornCopyTest {
  private static final int SEGMENT_COUNT = 8;
  private static final int SECTOR_BYTES = 512;

  private final StoreFixture fixture = new StoreFixture(1).openStore();

  /** With {@code restoresOrigins}, only the contents of the files show that they are a copy. */
  TornCopyTest(boolean restoresOrigins) {
    fixture.disk.setRestoresOrigins(restoresOrigins);
  }

  @ParameterizedTest
  @CsvSource({
    ".log, PADDED, true", ".log, PADDED, false", ".log, TRUNCATED, true",
    ".pack, PADDED, true", ".pack, PADDED, false", ".pack, TRUNCATED, true"
  })
  void marksReplicasWithBatchesAfterEndOfCopy(String extension, Defect defect, boolean hasChecksums)
      throws IOException {
    appendRecords();
    if (extension.equals(".pack")) {
      fixture.simulator.runFor(Duration.ofMinutes(1));
    }
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    if (!hasChecksums) {
      removeTailChecksums();
    }
    SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    String path = fixture.listFiles(extension).getFirst();
    int sizeBytes = readFile(path).length;
    int damagedCount = 0;

    for (int position = 0; position < sizeBytes; position += SECTOR_BYTES) {
      fixture.machine.cutPower();
      fixture.disk.restoreSnapshot(snapshot);
      try (DiskFile file = fixture.disk.openFile(path)) {
        switch (defect) {
          case PADDED -> file.write(ByteBuffer.allocate(sizeBytes - position), position);
          case TRUNCATED -> file.truncate(position);
        }
        file.sync();
      }
      damagedCount += openAndCountDamagedReplicas("position=" + position);
    }

    assertThat(damagedCount).isGreaterThan(100);
  }

  /** An overwrite in place that preserves all attributes and the tail leaves no evidence. */
  @Test
  void marksReplicasOfUndetectableRestoreOnRequest() throws IOException {
    appendRecords();
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    try (DiskFile file = fixture.disk.openFile(fixture.listFiles(".log").getFirst())) {
      file.write(ByteBuffer.allocate(SECTOR_BYTES), 2 * BLOCK_SIZE_BYTES);
      file.sync();
    }
    fixture.restartAfterPowerLoss();
    assertThat(IntStream.range(0, SEGMENT_COUNT).mapToObj(fixture::getSegment))
        .noneMatch(StoredSegment::isDamaged);
    fixture.closeStore();

    SegmentStores.markAsRestored(fixture.disk, 0);

    assertThat(openAndCountDamagedReplicas("restored")).isPositive();
  }

  /** With few frames the writer stops before the end of the file, and the copy overtakes it. */
  @ParameterizedTest
  @CsvSource({"6, true", "6, false", "40, true", "40, false"})
  void marksReplicasOfLogFileThatWasRecycledDuringCopy(int frameCount, boolean isCataloged)
      throws IOException {
    appendRecords();
    if (isCataloged) {
      fixture.restartAfterPowerLoss();
    }
    fixture.closeStore();
    String path = isCataloged ? fixture.listFiles(".log").getFirst() : findUncatalogedLogFile();
    SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    byte[] copy = readFile(path);

    fixture.openStore();
    try (DiskFile file = fixture.disk.openFile(path)) {
      IntStream.range(0, SEGMENT_COUNT)
          .forEach(index -> fixture.store.deleteSegment(fixture.getSegment(index)));
      fixture.simulator.runUntil(() -> !fixture.disk.exists(path), TIMEOUT);
      ByteBuffer firstBlock = ByteBuffer.wrap(copy, 0, BLOCK_SIZE_BYTES).slice();
      ByteBuffer currentBlock = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
      do {
        fixture.appendRounds(1, 1, 3000);
        file.read(currentBlock.clear(), 0);
      } while (currentBlock.flip().equals(firstBlock));
      fixture.appendRounds(frameCount, 1, 3000);
      file.read(
          ByteBuffer.wrap(copy, BLOCK_SIZE_BYTES, copy.length - BLOCK_SIZE_BYTES),
          BLOCK_SIZE_BYTES);
    }
    restoreBackup(snapshot, path, copy);

    assertThat(openAndCountDamagedReplicas(path)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    ".log, TRUNCATED, ABSENT, false", ".log, TRUNCATED, ABSENT, true",
    ".log, PADDED, ABSENT, false", ".log, PADDED, ABSENT, true",
    ".log, PADDED, INVALID, false", ".log, PADDED, INVALID, true",
    ".log, PADDED, INTACT, false", ".log, PADDED, INTACT, true",
    ".pack, TRUNCATED, ABSENT, false", ".pack, TRUNCATED, ABSENT, true",
    ".pack, PADDED, ABSENT, false", ".pack, PADDED, ABSENT, true",
    ".pack, PADDED, INVALID, false", ".pack, PADDED, INVALID, true",
    ".pack, PADDED, INTACT, false", ".pack, PADDED, INTACT, true"
  })
  void marksSameReplicasAfterCrashAtEachWriteOfFirstStart(
      String extension, Defect defect, IndexState indexState, boolean hasChecksums)
      throws IOException {
    String path = createStoreWithReplayedFiles(extension, hasChecksums);
    byte[] contents = readFile(path);
    int position = contents.length / 2;
    try (DiskFile file = fixture.disk.openFile(path)) {
      switch (defect) {
        case PADDED -> file.write(ByteBuffer.allocate(contents.length - position), position);
        case TRUNCATED -> file.truncate(position);
      }
    }
    switch (indexState) {
      case ABSENT -> fixture.disk.deleteFile(getIndexPath(path));
      case INVALID -> fixture.disk.flipBit(getIndexPath(path), 0);
      case INTACT -> {}
    }

    assertSameMarksAfterEachCrash();
  }

  /** The writer of a recycled file overtook the copy, which has stale frames and the final tail. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksSameReplicasOfOvertakenCopyAfterCrashAtEachWriteOfFirstStart(boolean hasChecksums)
      throws IOException {
    String path = createStoreWithReplayedFiles(".log", hasChecksums);
    byte[] staleFrames = readFile(fixture.listFiles(".log").get(1));
    try (DiskFile file = fixture.disk.openFile(path)) {
      file.write(ByteBuffer.wrap(staleFrames, FILE_BYTES / 4, FILE_BYTES / 4), FILE_BYTES / 4);
    }
    fixture.disk.deleteFile(getIndexPath(path));

    assertSameMarksAfterEachCrash();
  }

  @Test
  void marksSameReplicasAfterCrashAtEachWriteOfCatalogUpgrade() throws IOException {
    String path = createStoreWithReplayedFiles(".log", true);
    fixture.downgradeStore();
    try (DiskFile file = fixture.disk.openFile(path)) {
      file.truncate(FILE_BYTES / 2);
    }
    fixture.disk.deleteFile(getIndexPath(path));

    assertSameMarksAfterEachCrash();
  }

  /** Release 0.2 publishes a rebuilt index before its catalog, and may be killed between them. */
  @Test
  void marksReplicasOfTruncatedFileWhoseIndexEarlierReleaseRebuilt() throws IOException {
    String path = createStoreWithReplayedFiles(".log", false);
    try (DiskFile file = fixture.disk.openFile(path)) {
      file.truncate(FILE_BYTES / 2);
    }
    fixture.disk.deleteFile(getIndexPath(path));
    SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    fixture.openStore();
    byte[] rebuiltIndex = readFile(getIndexPath(path));
    fixture.machine.cutPower();
    fixture.disk.restoreSnapshot(snapshot);
    try (DiskFile file = fixture.disk.openFile(getIndexPath(path), Disk.OpenOption.CREATE)) {
      file.write(ByteBuffer.wrap(rebuiltIndex), 0);
      file.sync();
    }
    fixture.disk.syncDirectory("segments-0");

    assertThat(openAndCountDamagedReplicas(path)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsNoChunkOfIntactFiles(boolean punchesHoles) throws IOException {
    appendInterleavedRecords();
    if (punchesHoles) {
      punchHoles(1);
    }
    fixture.restartAfterPowerLoss();

    fixture.restartAfterPowerLoss();

    assertThat(fixture.getMetric("read_bytes")).isZero();
    fixture.assertContents(0, 100);
  }

  @Test
  void readsOneChunkOfEachFileOnceIfCatalogHasNoChecksums() throws IOException {
    appendRecords();
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    removeTailChecksums();

    fixture.openStore();
    assertThat(fixture.getMetric("read_bytes"))
        .isBetween(1L, (long) fixture.listFiles(".log").size() * FILE_BYTES / 8);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.getMetric("read_bytes")).isZero();
    assertThat(openAndCountDamagedReplicas("intact store")).isZero();
  }

  @Test
  void marksReplicaThatWasDeletedAndPunchedAfterCatalogWasCopied() throws IOException {
    fixture.disk.setRestoresOrigins(false);
    appendInterleavedRecords();
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    String path = fixture.listFiles(".pack").getFirst();
    fixture.openStore();
    punchHoles(0);
    restoreBackup(snapshot, path, readFile(path));

    assertThat(fixture.openStore().getSegment(0).isDamaged()).isTrue();
  }

  @Test
  void marksReplicasOfLogFileThatEarlierReleaseRecycledDuringCopy() throws IOException {
    fixture.disk.setRestoresOrigins(false);
    appendRecords();
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    removeTailChecksums();
    List<String> paths = fixture.listFiles(".log");
    byte[] copy = readFile(paths.getFirst());
    System.arraycopy(readFile(paths.get(1)), 0, copy, 0, FILE_BYTES / 2);
    restoreBackup(fixture.disk.createSnapshot(), paths.getFirst(), copy);

    assertThat(openAndCountDamagedReplicas(paths.getFirst())).isPositive();
  }

  enum Defect {
    PADDED,
    TRUNCATED
  }

  enum IndexState {
    ABSENT,
    INVALID,
    INTACT
  }

  /** Returns the path of a cataloged data file with {@code extension}, and closes the store. */
  private String createStoreWithReplayedFiles(String extension, boolean hasChecksums)
      throws IOException {
    appendRecords();
    if (extension.equals(".pack")) {
      fixture.simulator.runFor(Duration.ofMinutes(1));
    }
    fixture.restartAfterPowerLoss();
    fixture.appendRounds(3, 2, 3000);
    fixture.closeStore();
    if (!hasChecksums) {
      removeTailChecksums();
    }
    return fixture.listFiles(extension).getFirst();
  }

  /** Crashes the first start before each of its modifications, by a kill and by power losses. */
  private void assertSameMarksAfterEachCrash() {
    SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    fixture.disk.restoreSnapshot(snapshot);
    long initialCount = fixture.disk.getModificationCount();
    fixture.openStore();
    long modificationCount = fixture.disk.getModificationCount() - initialCount;
    List<Integer> expectedIndexes = listDamagedRangeIndexes();
    assertThat(expectedIndexes).isNotEmpty().hasSize(openAndCountDamagedReplicas("no crash"));
    Map<String, Runnable> crashes = new TreeMap<>(Map.of("kill", fixture.machine::killProcess));
    for (UnsyncedDataPolicy policy : UnsyncedDataPolicy.values()) {
      crashes.put(policy.name(), () -> fixture.machine.cutPower(policy));
    }

    crashes.forEach((name, crash) -> {
      for (long count = 0; count <= modificationCount; count++) {
        fixture.machine.cutPower();
        fixture.disk.restoreSnapshot(snapshot);
        var hasCrashed = new AtomicBoolean();
        Runnable action =
            () -> {
              crash.run();
              hasCrashed.set(true);
            };
        fixture.startOpening(_ -> action.run());
        fixture.disk.runAfterModifications(count, action);
        fixture.simulator.runUntil(hasCrashed::get, TIMEOUT);

        fixture.openStore();

        assertThat(listDamagedRangeIndexes())
            .as("crash=%s, modifications=%d", name, count)
            .isEqualTo(expectedIndexes);
        assertThat(fixture.listFiles(".partial_index")).isEmpty();
      }
    });
  }

  private List<Integer> listDamagedRangeIndexes() {
    return IntStream.range(0, SEGMENT_COUNT)
        .filter(index -> fixture.getSegment(index).isDamaged())
        .boxed()
        .toList();
  }

  private static String getIndexPath(String dataFilePath) {
    return dataFilePath.replaceFirst("(-[0-9]{12})*\\.(log|pack)$", ".index");
  }

  /** Each log file has batches of several replicas, in different parts. */
  private void appendRecords() {
    for (int round = 0; round < 100; round++) {
      fixture.appendRecord(round / 3 % SEGMENT_COUNT, 3000);
      fixture.awaitDurability();
    }
  }

  /** Each pack file has the batches of segment 0, and then those of segment 1. */
  private void appendInterleavedRecords() {
    fixture.appendRounds(100, 2, 3000);
    fixture.simulator.runFor(Duration.ofMinutes(1));
  }

  private void punchHoles(int rangeIndex) {
    fixture.store.deleteSegment(fixture.getSegment(rangeIndex));
    fixture.simulator.runFor(Duration.ofMinutes(2));
    assertThat(fixture.getMetric("punched_bytes")).isPositive();
  }

  /** Compares the marks with reads, which set them too. Returns the number of marks. */
  private int openAndCountDamagedReplicas(String description) {
    fixture.restartAfterPowerLoss();
    List<StoredSegment> segments =
        IntStream.range(0, SEGMENT_COUNT).mapToObj(fixture::getSegment).toList();
    List<StoredSegment> markedSegments =
        segments.stream().filter(StoredSegment::isDamaged).toList();
    assertThat(markedSegments)
        .as(description)
        .isEqualTo(
            segments.stream().filter(segment -> fixture.readSegment(segment).isFailure()).toList());
    return markedSegments.size();
  }

  private void restoreBackup(SimulatedDisk.Snapshot snapshot, String path, byte[] contents)
      throws IOException {
    fixture.machine.cutPower();
    fixture.disk.restoreSnapshot(snapshot);
    try (DiskFile file = fixture.disk.openFile(path)) {
      file.write(ByteBuffer.wrap(contents), 0);
      file.sync();
    }
  }

  private byte[] readFile(String path) throws IOException {
    try (DiskFile file = fixture.disk.openFile(path)) {
      ByteBuffer contents = ByteBuffer.allocate((int) file.getSizeBytes());
      file.read(contents, 0);
      return contents.array();
    }
  }

  /** The catalog has no entry for the last log file of its checkpoint. */
  private String findUncatalogedLogFile() throws IOException {
    var directory = new StoreDirectory(fixture.disk, "segments-0");
    Catalog catalog =
        new CatalogFiles(directory, directory.listFiles(), 0).readCatalog().orElseThrow().catalog();
    long number = catalog.header().replayFileNumber() - 1;
    assertThat(catalog.files()).noneMatch(state -> state.number() == number);
    return directory.getFilePath(number, StoreDirectory.FileType.LOG);
  }

  /** Gives each data file the tail checksum 0, like an entry that release 0.2 wrote. */
  private void removeTailChecksums() throws IOException {
    var directory = new StoreDirectory(fixture.disk, "segments-0");
    var catalogFiles = new CatalogFiles(directory, directory.listFiles(), 0);
    Catalog catalog = catalogFiles.readCatalog().orElseThrow().catalog();
    List<Catalog.FileState> states = new ArrayList<>();
    for (Catalog.FileState state : catalog.files()) {
      states.add(
          new Catalog.FileState(
              state.number(),
              state.firstLogNumber(),
              state.sizeBytes(),
              state.holeBytes(),
              state.liveExtentCount(),
              state.liveBytes(),
              state.uncountedDeletedBytes(),
              state.hasUnpunchedGarbage(),
              state.bulk(),
              0));
    }
    catalogFiles.writeChanges(
        new CatalogFiles.Changes(
            new Catalog(catalog.header(), List.of(), states), List.of(), List.of()),
        true);
  }
}
