package io.seglog.storage;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;
import static io.seglog.storage.StoreFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Guards against this: damage to synced data is mistaken for a torn tail and truncated, or is
 * served. In these tests each frame is one block, and its first chunk belongs to segment 0.
 */
final class DataDamageTest {
  private static final int HEADER_INDEX = 22;
  private static final int FIRST_PAYLOAD_INDEX = 400;

  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void truncatesTornLastFrame() {
    fixture.appendRounds(5, 2, 500);
    fixture.machine.cutPower();
    damageFrame(4, FIRST_PAYLOAD_INDEX);

    fixture.openStore();

    assertThat(fixture.getMetric("torn_frames")).isOne();
    fixture.assertContents(0, 4);
    fixture.assertContents(1, 4);
  }

  @Test
  void doesNotRestoreTornFrameWhenRebuildingIndex() throws IOException {
    fixture.appendRounds(5, 2, 500);
    fixture.machine.cutPower();
    damageFrame(4, FIRST_PAYLOAD_INDEX);
    fixture.openStore().appendRounds(1, 2, 300);
    fixture.closeStore();
    fixture.disk.deleteFile(fixture.listFiles(".index").getFirst());

    fixture.openStore().assertContents(1, 5);
  }

  @Test
  void marksOnlyAffectedReplicaAfterDamageInMiddleOfLog() {
    fixture.appendRounds(5, 2, 500);
    fixture.machine.cutPower();
    damageFrame(2, FIRST_PAYLOAD_INDEX);

    fixture.openStore();

    assertDamaged(0, 5);
    assertThat(fixture.readBatches(fixture.getSegment(0), 3, 5, 10_000).isSuccess()).isTrue();
    fixture.assertContents(1, 5);
  }

  @Test
  void detectsDamageToLastBatchOfIdleStore() {
    fixture.appendRounds(5, 2, 500);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.machine.cutPower();
    damageFrame(4, FIRST_PAYLOAD_INDEX);

    fixture.openStore();

    assertDamaged(0, 5);
  }

  @Test
  void reportsReplicaCreatedInUnreadableFrameAsDamaged() {
    fixture.appendRounds(2, 1, 500);
    fixture.appendRecord(1, 500);
    fixture.awaitDurability();
    fixture.appendRounds(2, 1, 500);
    fixture.closeStore();
    damageFrame(2, HEADER_INDEX);

    fixture.openStore().restartAfterPowerLoss();

    assertThat(fixture.getSegment(1).isDamaged()).isTrue();
    fixture.assertContents(0, 4);
  }

  @Test
  void marksOnlyAffectedReplicaWhenUnreadableFramesHadNoEvents() {
    fixture.appendRounds(2, 2, 500);
    fixture.appendRounds(3, 1, 500);
    fixture.appendRounds(1, 2, 500);
    fixture.closeStore();
    for (int frameIndex = 2; frameIndex < 5; frameIndex++) {
      damageFrame(frameIndex, HEADER_INDEX);
    }

    fixture.openStore();

    assertThat(fixture.getMetric("lost_frames")).isEqualTo(3);
    assertDamaged(0, 6);
    fixture.assertContents(1, 3);
  }

  @Test
  void rebuildsIndexThatIsDamagedWhileStoreIsOpen() {
    fixture.appendRounds(100, 1, 3000);
    fixture.disk.flipRandomBit(fixture.listFiles(".index").getFirst());

    fixture.assertContents(0, 100);
    assertThat(fixture.getMetric("rebuilt_indexes")).isOne();
  }

  @Test
  void refusesToOpenWhenBothCopiesOfEventAreUnreadable() {
    fixture.appendRounds(5, 1, 500);
    fixture.closeStore();
    damageFrame(0, HEADER_INDEX);
    damageFrame(1, HEADER_INDEX);

    assertThat(fixture.tryOpenStore().hasErrorCode(ErrorCode.DATA_DAMAGED)).isTrue();
  }

  @Test
  void remembersDamageFoundByReadUntilReplacementIsPublished() {
    fixture.appendRounds(100, 2, 1500);
    List<StoredSegment> reportedSegments = new ArrayList<>();
    fixture.store.addDamageListener(reportedSegments::add);
    damageFrame(2, FIRST_PAYLOAD_INDEX);

    assertDamaged(0, 100);
    assertThat(reportedSegments).containsExactly(fixture.getSegment(0));
    fixture.closeStore();
    assertThat(fixture.openStore().getSegment(0).isDamaged()).isTrue();

    byte[] batch = fixture.createBatch(0, 100, 10, 0);
    StoredSegment replacement = fixture.store.createReplacement(StoreFixture.createSegmentId(0), 0);
    replacement.appendBatch(StoreFixture.wrapBatch(batch));
    fixture.store.publishReplacement(replacement);
    fixture.closeStore();
    assertThat(fixture.openStore().getSegment(0).isDamaged()).isFalse();
    assertThat(fixture.readSegment(fixture.getSegment(0)).getValue()).isEqualTo(batch);
  }

  @Test
  void cleanerKeepsFileWithDamagedChunkUntilItsReplicaIsDeleted() {
    fixture.appendRounds(200, 2, 500);
    String path = fixture.listFiles(".log").getFirst();
    damageFrame(2, FIRST_PAYLOAD_INDEX);

    fixture.simulator.runFor(Duration.ofMinutes(5));

    assertThat(fixture.getSegment(0).isDamaged()).isTrue();
    assertThat(fixture.listFiles(".log")).contains(path);
    assertThat(fixture.listFiles(".index").size())
        .isLessThanOrEqualTo(fixture.listFiles(".log").size() + fixture.listFiles(".pack").size());
    long writtenBytes = fixture.getMetric("written_bytes");
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.getMetric("written_bytes")).isEqualTo(writtenBytes);
    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runUntil(() -> !fixture.listFiles(".log").contains(path), TIMEOUT);
    fixture.assertContents(1, 200);
  }

  @Test
  void cleanerKeepsOnlyFileWithDamagedChunkIfSpaceIsLow() throws IOException {
    fixture.appendRounds(200, 2, 500);
    List<String> paths = fixture.listFiles(".log");
    Repair repair = createTemporaryBadSector(paths.getFirst(), 2);
    fixture.disk.limitFreeBytes(StoreFixture.RESERVED_BYTES * 5 / 2);

    fixture.simulator.runFor(Duration.ofMinutes(2));

    assertDamaged(0, 200);
    assertThat(fixture.readBatches(fixture.getSegment(0), 3, 5, 10_000).isSuccess()).isTrue();
    assertThat(fixture.listFiles(".log")).doesNotContain(paths.get(1));
    repair.restoreSector();
    fixture.assertBatches(0, 200);
    fixture.assertBatches(1, 200);
  }

  /** The other replica is deleted, so the bad sector holds the only live chunks of its file. */
  @ParameterizedTest(name = "restartsBeforeRecovery={0}, restartsAfterRecovery={1}")
  @CsvSource({"false, false", "true, false", "false, true"})
  void readsChunkWhoseSectorWasBadDuringIndexRebuild(
      boolean restartsBeforeRecovery, boolean restartsAfterRecovery) throws IOException {
    fixture.appendRounds(2, 1, 500);
    fixture.appendRecord(1, 500);
    fixture.appendRounds(100, 1, 3000);
    fixture.closeStore();
    String path = fixture.listFiles(".log").getFirst();
    fixture.disk.deleteFile(fixture.listFiles(".index").getFirst());
    Repair repair = createTemporaryBadSector(path, 2);

    fixture.openStore();
    assertDamaged(1, 1);
    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runFor(Duration.ofMinutes(5));
    if (restartsBeforeRecovery) {
      fixture.restartAfterPowerLoss();
      fixture.simulator.runFor(Duration.ofMinutes(5));
    }
    assertThat(fixture.listFiles(".log")).contains(path);
    repair.restoreSector();
    if (restartsAfterRecovery) {
      fixture.restartAfterPowerLoss();
    }

    fixture.assertBatches(1, 1);
    fixture.store.deleteSegment(fixture.getSegment(1));
    fixture.simulator.runUntil(() -> !fixture.listFiles(".log").contains(path), TIMEOUT);
  }

  @Test
  void readsChunkWhoseSectorWasBadDuringIndexRebuildOfPackFile() throws IOException {
    fixture.appendRounds(200, 2, 500);
    fixture.simulator.runFor(Duration.ofMinutes(2));
    String path = fixture.listFiles(".pack").getFirst();
    Repair repair = createTemporaryBadSector(path, 1);
    for (String indexPath : fixture.listFiles(".index")) {
      fixture.disk.deleteFile(indexPath);
    }

    assertDamaged(0, 200);
    fixture.store.deleteSegment(fixture.getSegment(1));
    fixture.simulator.runFor(Duration.ofMinutes(5));
    repair.restoreSector();

    fixture.assertBatches(0, 200);
  }

  @Test
  void readsFrameWhoseSectorWasBadDuringReplay() throws IOException {
    fixture.appendRounds(5, 1, 500);
    fixture.machine.cutPower();
    Repair repair = createTemporaryBadSector(fixture.listFiles(".log").getFirst(), 2);

    fixture.openStore();
    assertDamaged(0, 5);
    fixture.simulator.runFor(Duration.ofMinutes(5));
    repair.restoreSector();

    fixture.assertBatches(0, 5);
  }

  /** The other replica is deleted, so the bad sector holds the only live chunk of its file. */
  @ParameterizedTest(name = "restartsBefore={0}, restartsAtRecovery={1}, restartsAfter={2}")
  @CsvSource({
    "false, false, false",
    "true, false, false",
    "false, true, false",
    "false, false, true"
  })
  void readsLastFrameOfReplicaWhoseSectorWasBadDuringReplay(
      boolean restartsBefore, boolean restartsAtRecovery, boolean restartsAfter)
      throws IOException {
    fixture.appendRounds(2, 1, 500);
    fixture.appendRecord(1, 500);
    fixture.awaitDurability();
    fixture.appendRecord(0, 500);
    fixture.awaitDurability();
    fixture.closeStore();
    String path = fixture.listFiles(".log").getFirst();
    Repair repair = createTemporaryBadSector(path, 2);
    fixture.openStore();
    assertThat(fixture.getSegment(1).getEndOffset()).isZero();
    fixture.store.deleteSegment(fixture.getSegment(0));
    fixture.simulator.runFor(Duration.ofMinutes(5));
    if (restartsBefore) {
      fixture.restartAfterPowerLoss();
      fixture.simulator.runFor(Duration.ofMinutes(5));
    }

    repair.restoreSector();
    if (restartsAtRecovery) {
      fixture.restartAfterPowerLoss();
    }
    fixture.simulator.runFor(Duration.ofSeconds(6));
    if (restartsAfter) {
      fixture.restartAfterPowerLoss();
      fixture.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(fixture.getSegment(1).getEndOffset()).isOne();
    fixture.simulator.runFor(Duration.ofMinutes(5));
    fixture.assertBatches(1, 1);
    fixture.store.deleteSegment(fixture.getSegment(1));
    fixture.simulator.runUntil(() -> !fixture.listFiles(".log").contains(path), TIMEOUT);
  }

  @Test
  void extendsReplicaByUnreadableLastFrameAfterItsEarlierFrames() throws IOException {
    fixture.appendRounds(3, 1, 500);
    long sizeBytes = fixture.getSegment(0).getSizeBytes();
    fixture.appendRecord(1, 500);
    fixture.awaitDurability();
    fixture.closeStore();
    Repair repair = createTemporaryBadSector(fixture.listFiles(".log").getFirst(), 2);

    fixture.openStore();
    repair.restoreSector();
    fixture.simulator.runFor(Duration.ofSeconds(6));

    assertThat(fixture.getSegment(0).getEndOffset()).isEqualTo(3);
    assertThat(fixture.getSegment(0).getSizeBytes()).isEqualTo(sizeBytes);
    fixture.assertBatches(0, 3);
  }

  @Test
  void reportsMissingDataFileAsDamage() throws IOException {
    fixture.appendRounds(100, 1, 3000);
    fixture.closeStore();
    fixture.disk.deleteFile(fixture.listFiles(".log").getFirst());

    fixture.openStore();

    assertDamaged(0, 100);
  }

  @Test
  void rebuildsDamagedIndexFromDataFile() {
    fixture.appendRounds(100, 1, 3000);
    fixture.closeStore();
    fixture.disk.flipBit(fixture.listFiles(".index").getFirst(), 40);

    fixture.openStore().assertContents(0, 100);

    assertThat(fixture.getMetric("rebuilt_indexes")).isOne();
  }

  @Test
  void opensWithOneDamagedCatalogButNotWithTwo() {
    fixture.appendRounds(100, 1, 3000);
    fixture.closeStore();
    fixture.disk.flipRandomBit("segments-0/catalog");
    fixture.openStore().assertContents(0, 100);

    fixture.closeStore();
    fixture.disk.flipRandomBit("segments-0/catalog");
    fixture.disk.flipRandomBit("segments-0/catalog-copy");
    var failure = fixture.tryOpenStore().getFailure();
    assertThat(failure.getCode()).isEqualTo(ErrorCode.DATA_DAMAGED);
    assertThat(failure.getMessage()).contains("segments-0 is damaged");
  }

  @Test
  void marksOnlyAffectedReplicaAndKeepsWritingAfterBadSector() {
    fixture.appendRounds(1, 1, 500);
    fixture.appendRounds(100, 2, 3000);
    fixture.disk.createBadSector(fixture.listFiles(".log").getFirst(), 0);

    assertDamaged(0, 101);

    assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.HEALTHY);
    fixture.appendRounds(1, 2, 500);
    fixture.simulator.runFor(Duration.ofMinutes(2));
    fixture.assertContents(1, 101);
  }

  @Test
  void keepsWritingAfterBadSectorsInLogAndBothCatalogRoots() {
    fixture.appendRounds(1, 1, 500);
    fixture.appendRounds(20, 2, 3000);
    fixture.disk.createBadSector(fixture.listFiles(".log").getFirst(), 0);
    fixture.disk.createBadSector("segments-0/catalog", 0);
    fixture.disk.createBadSector("segments-0/catalog-copy", 0);

    assertDamaged(0, 21);

    assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.HEALTHY);
    fixture.appendRounds(100, 2, 3000);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(1, 120);
  }

  @Test
  void opensWithBadSectorInReplayedLog() {
    fixture.appendRounds(2, 2, 500);
    fixture.appendRounds(1, 1, 500);
    fixture.appendRounds(2, 2, 500);
    fixture.machine.cutPower();
    fixture.disk.createBadSector(fixture.listFiles(".log").getFirst(), 2L * BLOCK_SIZE_BYTES);

    fixture.openStore();

    assertDamaged(0, 5);
    fixture.assertContents(1, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog", "catalog-copy", ".index"})
  void losesNothingToBadSectorInRedundantFile(String suffix) {
    fixture.appendRounds(100, 1, 3000);
    fixture.closeStore();
    fixture.disk.createBadSector(fixture.listFiles(suffix).getFirst(), 0);

    fixture.openStore().assertContents(0, 100);
  }

  private interface Repair {
    void restoreSector() throws IOException;
  }

  private Repair createTemporaryBadSector(String path, int blockIndex) throws IOException {
    long position = (long) blockIndex * BLOCK_SIZE_BYTES;
    ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
    try (DiskFile file = fixture.disk.openFile(path)) {
      file.read(block, position);
    }
    fixture.disk.createBadSector(path, position);
    return () -> {
      assertThat(fixture.disk.listFiles()).contains(path);
      try (DiskFile file = fixture.disk.openFile(path)) {
        file.write(block.flip(), position);
        file.sync();
      }
    };
  }

  private void damageFrame(int frameIndex, int byteIndex) {
    fixture.disk.flipBit(
        fixture.listFiles(".log").getFirst(), (long) frameIndex * BLOCK_SIZE_BYTES + byteIndex);
  }

  private void assertDamaged(int rangeIndex, long endOffset) {
    StoredSegment segment = fixture.getSegment(rangeIndex);
    assertThat(segment.getEndOffset()).isEqualTo(endOffset);
    assertThat(fixture.readSegment(segment).hasErrorCode(ErrorCode.DATA_DAMAGED)).isTrue();
    assertThat(segment.isDamaged()).isTrue();
  }
}
