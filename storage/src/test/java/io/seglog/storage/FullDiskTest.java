package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.storage.SegmentStore.Health;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes from a disk in which every file holds batches of all segments. */
final class FullDiskTest {
  private static final int SEGMENT_COUNT = 20;
  private static final int FILE_BYTES = 2 << 20;
  private static final int RESERVED_BYTES = 3 * FILE_BYTES;
  private static final int VALUE_BYTES = 10_000;

  private final StoreFixture fixture = new StoreFixture(1);
  private final List<Health> healthChanges = new ArrayList<>();
  private int roundCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesNineTenthsOfDeletedBytesWithin30Seconds(boolean restarts) {
    fillDisk();
    long usedBytes = fixture.disk.getUsedBytes();
    long deletedBytes = deleteSegments(3, 4);
    if (restarts) {
      fixture.awaitDurability();
      fixture.restartAfterPowerLoss();
    }

    fixture.simulator.runFor(Duration.ofSeconds(30));

    assertThat(usedBytes - fixture.disk.getUsedBytes()).isGreaterThan(deletedBytes * 9 / 10);
    assertThat(fixture.store.getHealth().acceptsBatches()).isTrue();
    assertOtherSegmentsIntact(3, 4);
  }

  @Test
  void freesSpaceWithoutCopyingAndRebuildsIndexAroundHoles() throws IOException {
    fillDisk();
    fixture.simulator.runFor(Duration.ofMinutes(1));
    long writtenBytes = fixture.getMetric("written_bytes");
    long deletedBytes = deleteSegments(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.getMetric("punched_bytes")).isGreaterThan(deletedBytes * 9 / 10);
    assertThat(fixture.getMetric("written_bytes") - writtenBytes).isLessThan(2L * FILE_BYTES);

    for (String path : fixture.listFiles(".index")) {
      fixture.disk.deleteFile(path);
    }
    fixture.assertContents(11, roundCount);
    deleteSegments(13, 14, 15, 16, 17, 18);
    fixture.simulator.runFor(Duration.ofMinutes(2));
    for (String path : fixture.listFiles(".index")) {
      fixture.disk.deleteFile(path);
    }

    fixture.assertContents(11, roundCount);
    fixture.assertContents(19, roundCount);
  }

  @Test
  void copiesLiveBatchesIfFileSystemHasNoHoles() {
    fixture.disk.setHolesSupported(false);
    fillDisk();
    deleteSegments(0, 1, 2, 3, 4);

    fixture.simulator.runFor(Duration.ofSeconds(30));

    assertThat(healthChanges)
        .containsExactly(Health.NEARLY_FULL, Health.FULL, Health.NEARLY_FULL, Health.HEALTHY);
    assertOtherSegmentsIntact(0, 1, 2, 3, 4);
  }

  /** No later append completes a log file, because a full store gets none. */
  @ParameterizedTest
  @ValueSource(ints = {2, 15})
  void freesLogFilesAfterTheLastCheckpoint(int appendedRoundCount) {
    openStore();
    for (; roundCount < appendedRoundCount; roundCount++) {
      fixture.appendRounds(1, SEGMENT_COUNT, VALUE_BYTES);
    }
    fixture.awaitDurability();
    long usedBytes = fixture.disk.getUsedBytes();
    fixture.disk.setTotalBytes(usedBytes + RESERVED_BYTES - 1);
    int[] deletedIndexes = IntStream.range(1, SEGMENT_COUNT).toArray();
    long deletedBytes = deleteSegments(deletedIndexes);

    fixture.simulator.runFor(Duration.ofSeconds(30));

    assertThat(usedBytes - fixture.disk.getUsedBytes()).isGreaterThan(deletedBytes * 8 / 10);
    fixture.restartAfterPowerLoss();
    assertOtherSegmentsIntact(deletedIndexes);
  }

  @Test
  void keepsHealthWhileFreeSpaceOscillatesAroundThreshold() {
    openStore();

    for (int step = 0; step < 20; step++) {
      long freeBytes = 2L * RESERVED_BYTES + (step % 2 == 0 ? -FILE_BYTES : FILE_BYTES);
      fixture.disk.setTotalBytes(fixture.disk.getUsedBytes() + freeBytes);
      fixture.simulator.runFor(Duration.ofSeconds(2));
    }

    assertThat(healthChanges).containsExactly(Health.NEARLY_FULL);
  }

  private void openStore() {
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "1MiB")
            .withValue(StorageSettings.FILE_BYTES, FILE_BYTES)
            .withValue(StorageSettings.RESERVED_BYTES, RESERVED_BYTES);
    fixture.openStore();
    fixture.store.addCommitListener(() -> {
      Health health = fixture.store.getHealth();
      if (health != (healthChanges.isEmpty() ? Health.HEALTHY : healthChanges.getLast())) {
        healthChanges.add(health);
      }
    });
  }

  private void fillDisk() {
    fixture.disk.setTotalBytes(12L * RESERVED_BYTES);
    openStore();
    for (; fixture.store.getHealth() != Health.FULL; roundCount++) {
      fixture.appendRounds(1, SEGMENT_COUNT, VALUE_BYTES);
      fixture.simulator.runFor(Duration.ofMillis(200));
    }
  }

  private long deleteSegments(int... rangeIndexes) {
    long deletedBytes = 0;
    for (int rangeIndex : rangeIndexes) {
      deletedBytes += fixture.getSegment(rangeIndex).getSizeBytes();
      fixture.store.deleteSegment(fixture.getSegment(rangeIndex));
    }
    return deletedBytes;
  }

  private void assertOtherSegmentsIntact(int... deletedIndexes) {
    IntStream.range(0, SEGMENT_COUNT)
        .filter(index -> IntStream.of(deletedIndexes).noneMatch(deleted -> deleted == index))
        .forEach(index -> fixture.assertContents(index, roundCount));
  }
}
