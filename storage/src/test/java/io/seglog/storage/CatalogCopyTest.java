package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of a running store can copy a catalog page several checkpoints after the root. */
final class CatalogCopyTest {
  private static final String PAGE_PATH = "segments-0/000000000000.catalog";
  private static final int SEGMENT_COUNT = 10;

  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void marksReplicasThatOnlyNewerPageLists() throws IOException {
    restoreBackup(/* hasNewerPage= */ true);

    assertUnmarkedReplicasAreReadable();
  }

  @Test
  void reusesNoSegmentNumberOfNewerPage() throws IOException {
    restoreBackup(/* hasNewerPage= */ true);

    assertCreationAddsReplica();
  }

  @Test
  void opensCopyWhosePageMatchesRoot() throws IOException {
    restoreBackup(/* hasNewerPage= */ false);

    assertUnmarkedReplicasAreReadable();
    assertCreationAddsReplica();
  }

  @Test
  void replaysReplicasThatNewerPageAlsoLists() throws IOException {
    createReplicasAndFlushPage(0);
    for (int rangeIndex = SEGMENT_COUNT; rangeIndex < 2 * SEGMENT_COUNT; rangeIndex++) {
      fixture.appendRecord(rangeIndex, 100);
    }
    fixture.awaitDurability();
    Map<String, byte[]> backup = fixture.readFiles();
    fixture.appendRounds(100, 1, 3000);

    fixture.restoreFiles(StoreFixture.replacePages(backup, fixture.readFiles()));

    for (int rangeIndex = 1; rangeIndex < 2 * SEGMENT_COUNT; rangeIndex++) {
      assertThat(fixture.getSegment(rangeIndex)).as("rangeIndex=%d", rangeIndex).isNotNull();
      fixture.assertContents(rangeIndex, 1);
    }
  }

  /** The pack file is in another page, so no entry of the backup names the absent log file. */
  @Test
  void marksReplicaWhoseFileNewerPageOmits() throws IOException {
    for (int round = 0; round < 200; round++) {
      fixture.appendRecord(0, 10);
      fixture.appendRecord(1, 10_000);
      fixture.awaitDurability();
    }
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    Map<String, byte[]> backup = fixture.readFiles();
    var directory = new StoreDirectory(fixture.disk, "segments-0");
    DataFileName replacedFile = directory.listFiles().dataFiles().get(15);
    var catalogFiles = new CatalogFiles(directory, directory.listFiles(), 0);
    Catalog.Header header = catalogFiles.readCatalog().orElseThrow().catalog().header();
    var laterHeader =
        new Catalog.Header(
            header.salt(), 5000, header.nextFrameSequence(), header.nextSegmentNumber());
    catalogFiles.writeChanges(
        new CatalogFiles.Changes(
            new Catalog(laterHeader, List.of(), List.of()),
            List.of(),
            List.of(replacedFile.number())),
        true);
    backup.remove(directory.getDataFilePath(replacedFile));

    fixture.restoreFiles(StoreFixture.replacePages(backup, fixture.readFiles()));

    assertThat(fixture.getSegment(0).isDamaged()).isTrue();
    assertUnmarkedReplicasAreReadable();
    assertThat(fixture.readSegment(fixture.getSegment(0)).isFailure()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void marksIncompleteReplicasWithPagesOfAnyLaterCheckpoint(long seed) throws IOException {
    var random = new Random(seed);
    List<Map<String, byte[]>> snapshots = new ArrayList<>();
    for (int round = 0; round < 400; round++) {
      fixture.appendRecord(100 + round / 10 + random.nextInt(8), 100);
      fixture.appendRecord(0, random.nextInt(8000));
      fixture.awaitDurability();
      if (round % 40 == 39) {
        snapshots.add(fixture.readFiles());
      }
    }

    for (int rootIndex = 0; rootIndex < snapshots.size(); rootIndex++) {
      for (Map<String, byte[]> laterFiles : snapshots.subList(rootIndex, snapshots.size())) {
        fixture.restoreFiles(StoreFixture.replacePages(snapshots.get(rootIndex), laterFiles));
        assertCreationAddsReplica();
        // These appends reuse the log file numbers that the newer pages refer to.
        for (int round = 0; round < 60; round++) {
          fixture.appendRecord(2 * SEGMENT_COUNT, 8000);
          fixture.awaitDurability();
        }
        fixture.restartAfterPowerLoss();
        assertUnmarkedReplicasAreReadable();
        fixture.assertContents(2 * SEGMENT_COUNT, 60);
      }
    }
  }

  /** An archiver can take a reused inode number for a hard link between two pages. */
  @Test
  void rejectsPageWithEntriesOfAnotherPage() throws IOException {
    createReplicasAndFlushPage(0);
    fixture.appendRounds(200, 1, 3000);
    fixture.closeStore();
    fixture.writeFile(PAGE_PATH, fixture.readFiles().get("segments-0/000000000001.catalog"));

    assertThat(fixture.tryOpenStore().hasErrorCode(ErrorCode.DATA_DAMAGED)).isTrue();
  }

  @Test
  void replaysNoFrameOfSpareFileThatWasRecycledDuringCopy() throws IOException {
    assertNoStaleFrameIsReplayed(".spare");
  }

  @Test
  void replaysNoFrameOfLogFileThatWasRecycledDuringCopy() throws IOException {
    assertNoStaleFrameIsReplayed(".log");
  }

  /** A file that was recycled during its copy has frames with the tag of a future log file. */
  private void assertNoStaleFrameIsReplayed(String extension) throws IOException {
    fixture.appendRounds(100, 1, 3000);
    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.awaitDurability();
    if (extension.equals(".spare")) {
      fixture.simulator.runFor(Duration.ofSeconds(8));
    }
    fixture.restartAfterPowerLoss();
    Map<String, byte[]> backup = fixture.readFiles();
    Map<String, byte[]> laterLogs = new TreeMap<>();
    for (int round = 0; round < 60; round++) {
      fixture.appendRounds(1, 1, 3000);
      laterLogs.putAll(fixture.readFiles());
    }
    laterLogs.keySet().removeIf(path -> backup.containsKey(path) || !path.endsWith(".log"));
    assertThat(backup.keySet()).anyMatch(path -> path.endsWith(extension));

    for (byte[] laterLog : laterLogs.values()) {
      Map<String, byte[]> files = new TreeMap<>(backup);
      files.replaceAll((path, contents) -> path.endsWith(extension) ? laterLog : contents);
      for (int recordCount = 3; recordCount < 60; recordCount += 16) {
        fixture.restoreFiles(files);
        fixture.simulator.runFor(Duration.ofSeconds(8));
        fixture.appendRounds(recordCount, 1, 3000);
        fixture.restartAfterPowerLoss();
        fixture.assertContents(0, recordCount);
      }
    }
  }

  private void assertUnmarkedReplicasAreReadable() {
    List<StoredSegment> unmarkedReplicas =
        fixture.store.listSegments().stream().filter(replica -> !replica.isDamaged()).toList();
    assertThat(unmarkedReplicas)
        .filteredOn(replica -> fixture.readSegment(replica).isFailure())
        .extracting(StoredSegment::getSegmentId)
        .as("unreadable replicas that recovery did not mark as damaged")
        .isEmpty();
  }

  private void assertCreationAddsReplica() {
    int replicaCount = fixture.store.listSegments().size();
    var segmentId = StoreFixture.createSegmentId(2 * SEGMENT_COUNT);

    assertThat(fixture.store.createSegment(segmentId, 0).getSegmentId()).isEqualTo(segmentId);
    assertThat(fixture.store.listSegments()).hasSize(replicaCount + 1);
  }

  private void restoreBackup(boolean hasNewerPage) throws IOException {
    createReplicasAndFlushPage(0);
    SimulatedDisk.Snapshot backup = fixture.disk.createSnapshot();
    createReplicasAndFlushPage(SEGMENT_COUNT);
    ByteBuffer newerPage;
    try (DiskFile file = fixture.disk.openFile(PAGE_PATH)) {
      newerPage = ByteBuffer.allocate((int) file.getSizeBytes());
      file.read(newerPage, 0);
    }

    fixture.machine.cutPower();
    fixture.disk.restoreSnapshot(backup);
    if (hasNewerPage) {
      try (DiskFile file = fixture.disk.openFile(PAGE_PATH)) {
        file.write(newerPage.clear(), 0);
        file.sync();
      }
    }
    fixture.openStore();
  }

  /** The appends to range 0 cause checkpoints, which move the unchanged entries to their page. */
  private void createReplicasAndFlushPage(int firstRangeIndex) {
    IntStream.range(firstRangeIndex, firstRangeIndex + SEGMENT_COUNT)
        .forEach(rangeIndex -> fixture.appendRecord(rangeIndex, 100));
    fixture.appendRounds(100, 1, 3000);
  }
}
