package io.seglog.storage;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;
import static io.seglog.storage.StoreFixture.FILE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.simulated.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start detects that its directory is a copy, and then trusts no file that it has not read. */
final class RestoredStoreTest {
  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void verifiesIntactCopyOnce() throws IOException {
    fixture.appendRounds(100, 2, 3000);
    fixture.restartAfterPowerLoss();

    fixture.restoreFiles(fixture.readFiles());
    assertThat(fixture.getMetric("read_bytes")).isGreaterThan(200 * 3000);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.getMetric("read_bytes")).isZero();
    fixture.assertContents(0, 100);
  }

  /** The file has its original tail, as it can if it was not copied from start to end. */
  @Test
  void marksReplicaWithInvalidInnerBlockAfterCrashAtEachWriteOfFirstStart() {
    fixture.appendRounds(100, 1, 3000);
    fixture.restartAfterPowerLoss();
    fixture.disk.flipBit(fixture.listFiles(".log").getFirst(), FILE_BYTES / 2 + 1000);
    SimulatedDisk.Snapshot backup = fixture.disk.createSnapshot();
    var isOpen = new AtomicBoolean();

    for (int count = 0; !isOpen.get(); count++) {
      fixture.machine.cutPower();
      fixture.disk.restoreSnapshot(backup);
      fixture.startOpening(_ -> isOpen.set(true));
      fixture.disk.runAfterModifications(count, fixture.machine::cutPower);
      fixture.simulator.runFor(Duration.ofMillis(100));
      fixture.restartAfterPowerLoss();

      assertThat(fixture.getSegment(0).isDamaged()).as("modifications=%d", count).isTrue();
    }
  }

  @Test
  void endsLogAtFramesThatCopyLacks() throws IOException {
    fixture.appendRounds(10, 1, 3000);
    Map<String, byte[]> backup = fixture.readFiles();
    for (int rangeIndex = 1; rangeIndex < 12; rangeIndex++) {
      fixture.appendRecord(rangeIndex, 3000);
      fixture.awaitDurability();
    }
    String nextLogPath = fixture.listFiles(".log").get(1);
    backup.put(nextLogPath, fixture.readFiles().get(nextLogPath));

    fixture.restoreFiles(backup);

    assertThat(fixture.store.getSegmentCount()).isOne();
    fixture.assertContents(0, 10);
    assertNewReplicasAreIntact();
  }

  @Test
  void refusesBackupOverDirectoryThatHasRunFromAnother() throws IOException {
    fixture.appendRounds(10, 1, 20);
    Map<String, byte[]> olderBackup = fixture.readFiles();
    fixture.appendRounds(10, 1, 20);
    Map<String, byte[]> newerBackup = fixture.readFiles();
    fixture.restoreFiles(olderBackup);
    fixture.machine.cutPower();
    for (Map.Entry<String, byte[]> file : newerBackup.entrySet()) {
      fixture.writeFile(file.getKey(), file.getValue());
    }

    Result<SegmentStore> result = fixture.tryOpenStore();

    assertThat(result.isFailure()).isTrue();
    assertThat(result.getFailure().getCode()).isNotEqualTo(ErrorCode.DATA_DAMAGED);
    assertThat(result.getFailure().getMessage()).contains("into an empty directory");
  }

  @Test
  void opensCopyWithoutPageThatWasCreatedAfterListing() throws IOException {
    fixture.appendRounds(400, 1, 3000);
    Map<String, byte[]> backup = fixture.readFiles();
    assertThat(backup.keySet().removeIf(path -> path.contains("000000000001.catalog"))).isTrue();

    fixture.restoreFiles(backup);
    fixture.restartAfterPowerLoss();

    fixture.assertContents(0, 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysPublicationThatNewerPageAlreadyReflects(boolean isDeletedLater) throws IOException {
    IntStream.range(2, 12).forEach(rangeIndex -> fixture.appendRecord(rangeIndex, 100));
    StoredSegment replacement = fixture.store.createReplacement(StoreFixture.createSegmentId(1), 5);
    fixture.appendRounds(100, 1, 3000);
    fixture.store.publishReplacement(replacement);
    fixture.awaitDurability();
    Map<String, byte[]> backup = fixture.readFiles();
    if (isDeletedLater) {
      fixture.store.deleteSegment(replacement);
    }
    IntStream.range(12, 22).forEach(rangeIndex -> fixture.appendRecord(rangeIndex, 100));
    fixture.appendRounds(100, 1, 3000);

    fixture.restoreFiles(StoreFixture.replacePages(backup, fixture.readFiles()));
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.listSegments())
        .filteredOn(segment -> segment.getSegmentId().equals(replacement.getSegmentId()))
        .map(StoredSegment::getBaseOffset)
        .isEqualTo(isDeletedLater ? List.of() : List.of(5L));
  }

  /** The listing, each file, and each block of a data file are from independent times. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void countsOnlyIntactReplicasOfCopyInAnyOrder(long seed) throws IOException {
    var random = new Random(seed);
    List<Map<String, byte[]>> snapshots = recordSnapshots(random);

    for (int copyCount = 0; copyCount < 60; copyCount++) {
      int firstIndex = random.nextInt(snapshots.size() - 8);
      fixture.restoreFiles(
          mixSnapshots(snapshots.subList(firstIndex, firstIndex + random.nextInt(2, 9)), random));

      assertUnmarkedReplicasAreIntact();
      assertNewReplicasAreIntact();
      assertUnmarkedReplicasAreIntact();
    }
  }

  private List<Map<String, byte[]>> recordSnapshots(Random random) throws IOException {
    List<Map<String, byte[]>> snapshots = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      for (int round = random.nextInt(16); round > 0; round--) {
        fixture.appendRecord(step + random.nextInt(4), random.nextInt(8000));
        fixture.awaitDurability();
      }
      StoredSegment oldSegment = step < 8 ? null : fixture.getSegment(step - random.nextInt(1, 8));
      if (oldSegment != null) {
        fixture.store.deleteSegment(oldSegment);
      }
      fixture.simulator.runFor(Duration.ofSeconds(random.nextInt(4) == 0 ? 30 : 1));
      snapshots.add(fixture.readFiles());
    }
    return snapshots;
  }

  private static Map<String, byte[]> mixSnapshots(
      List<Map<String, byte[]>> snapshots, Random random) {
    Map<String, byte[]> files = new TreeMap<>();
    for (String path : snapshots.get(random.nextInt(snapshots.size())).keySet()) {
      byte[] contents = snapshots.get(random.nextInt(snapshots.size())).get(path);
      byte[] otherContents = snapshots.get(random.nextInt(snapshots.size())).get(path);
      if (contents == null) {
        continue;
      }
      files.put(path, contents.clone());
      if (otherContents != null && (path.endsWith(".log") || path.endsWith(".pack"))) {
        byte[] otherBlocks = Arrays.copyOf(otherContents, contents.length);
        for (int position = 0; position < contents.length; position += BLOCK_SIZE_BYTES) {
          if (random.nextBoolean()) {
            System.arraycopy(otherBlocks, position, files.get(path), position, BLOCK_SIZE_BYTES);
          }
        }
      }
    }
    return files;
  }

  private void assertUnmarkedReplicasAreIntact() {
    for (int rangeIndex = 0; rangeIndex < 100; rangeIndex++) {
      StoredSegment segment = fixture.getSegment(rangeIndex);
      if (segment != null && !segment.isDamaged()) {
        fixture.assertContents(rangeIndex, segment.getEndOffset());
      }
    }
  }

  /**
   * They reuse the segment and file numbers of the original, and the cleaner merges their files.
   */
  private void assertNewReplicasAreIntact() {
    for (int round = 0; round < 60; round++) {
      fixture.appendRecord(100 + round % 10, 100);
      fixture.awaitDurability();
    }
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.HEALTHY);
    fixture.restartAfterPowerLoss();
    IntStream.range(100, 110).forEach(rangeIndex -> fixture.assertContents(rangeIndex, 6));
  }
}
