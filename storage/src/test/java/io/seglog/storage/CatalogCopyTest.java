package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup of a running store can copy a catalog page several checkpoints after the root. */
final class CatalogCopyTest {
  private static final String PAGE_PATH = "segments-0/000000000000.catalog";
  private static final int SEGMENT_COUNT = 10;

  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  @ExpectedToFail(
      value = "recovery verifies no span in a log file that it replays",
      withExceptions = AssertionError.class)
  void marksReplicasThatOnlyNewerPageLists() throws IOException {
    restoreBackup(/* hasNewerPage= */ true);

    assertUnmarkedReplicasAreReadable();
  }

  @Test
  @ExpectedToFail(
      value = "the next segment number comes from the root alone",
      withExceptions = AssertionError.class)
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
