package io.seglog.storage;

import static io.seglog.storage.StoreFixture.FILE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sorting from the tail cache, with four log files per pack file. */
final class SortingTest {
  private static final int SEGMENT_COUNT = 8;
  private static final int VALUE_BYTES = 1900;

  @Test
  void sortsWithoutReadingAndWritesNoIndexOfLogFiles() {
    StoreFixture fixture = openStore(1);

    appendSlowly(fixture, 400);

    assertThat(fixture.getMetric("read_bytes")).isZero();
    assertThat(fixture.listFiles(".pack")).hasSizeBetween(24, 25);
    assertThat(fixture.listFiles(".index")).hasSameSizeAs(fixture.listFiles(".pack"));
    assertThat((double) fixture.getMetric("written_bytes") / fixture.getMetric("appended_bytes"))
        .isLessThan(2.1);
    fixture.assertContents(3, 400);
    assertThat(fixture.getMetric("read_bytes"))
        .isLessThan(fixture.getSegment(3).getSizeBytes() * 2);
  }

  @Test
  void mergesSmallPackFilesOfSlowStore() {
    var fixture = new StoreFixture(1);
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "1MiB")
            .withValue(StorageSettings.FILE_BYTES, "512KiB");
    fixture.openStore();

    for (int fileIndex = 0; fileIndex < 40; fileIndex++) {
      fixture.appendRounds(128, 1, 10);
      fixture.simulator.runFor(Duration.ofMillis(400));
    }

    assertThat(fixture.listFiles(".pack")).hasSizeBetween(1, 12);
    fixture.assertContents(0, 40 * 128);
  }

  @Test
  void keepsUpWithAppendsOnDiskWhoseWritesTakeSixMilliseconds() {
    var fixture = new StoreFixture(1);
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "32MiB")
            .withValue(StorageSettings.FILE_BYTES, "4MiB")
            .withValue(StorageSettings.RESERVED_BYTES, "64MiB");
    fixture.disk.setLatency(Duration.ofMillis(6), Duration.ofMillis(6));
    fixture.openStore().appendRounds(600, 2 * SEGMENT_COUNT, 10_000);

    assertThat(fixture.getMetric("cleaner_passes")).isGreaterThanOrEqualTo(4);
    assertThat(fixture.getMetric("read_bytes")).isZero();
  }

  @Test
  void defersSortingOfLargeChunksOfFewSegments() {
    var fixture = new StoreFixture(1);
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "32MiB")
            .withValue(StorageSettings.FILE_BYTES, "4MiB")
            .withValue(StorageSettings.RESERVED_BYTES, "64MiB");
    fixture.openStore().appendRounds(3200, 2, 10_000);
    fixture.simulator.runFor(Duration.ofSeconds(1));

    assertThat((double) fixture.getMetric("written_bytes") / fixture.getMetric("appended_bytes"))
        .isLessThan(1.2);

    fixture.simulator.runFor(Duration.ofSeconds(20));

    assertThat(fixture.listFiles(".pack")).isNotEmpty();
    fixture.assertContents(1, 3200);
  }

  @Test
  void sortsIntactBatchesWhileAppendsEvictTheirPages() {
    StoreFixture fixture = openStore(1);
    fixture.appendRounds(17, SEGMENT_COUNT, VALUE_BYTES);
    fixture.simulator.runFor(Duration.ofMillis(20));
    fixture.disk.setLatency(Duration.ofMillis(1), Duration.ofMillis(200));

    for (int round = 0; round < 1000; round++) {
      fixture.appendRecord(round % SEGMENT_COUNT, VALUE_BYTES);
      fixture.simulator.runFor(Duration.ofMillis(2));
    }
    fixture.simulator.runFor(Duration.ofMinutes(2));

    assertThat(fixture.listFiles(".pack")).hasSizeGreaterThan(5);
    fixture.restartAfterPowerLoss();
    for (int rangeIndex = 0; rangeIndex < SEGMENT_COUNT; rangeIndex++) {
      fixture.assertContents(rangeIndex, 17 + 1000 / SEGMENT_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource(UnsyncedDataPolicy.class)
  void losesNothingAtAnyStepWhileLogFilesHaveNoIndex(UnsyncedDataPolicy policy) {
    for (int stepCount = 0; ; stepCount++) {
      StoreFixture fixture = openStore(stepCount);
      fixture.appendRounds(16, SEGMENT_COUNT, VALUE_BYTES);
      fixture.disk.runAfterModifications(stepCount, () -> fixture.machine.cutPower(policy));
      fixture.simulator.runFor(Duration.ofSeconds(1));
      if (fixture.machine.isProcessRunning()) {
        assertThat(fixture.getMetric("cleaner_passes")).isOne();
        return;
      }

      fixture.openStore();

      for (int rangeIndex = 0; rangeIndex < SEGMENT_COUNT; rangeIndex++) {
        fixture.assertContents(rangeIndex, 16);
      }
    }
  }

  private static StoreFixture openStore(long seed) {
    var fixture = new StoreFixture(seed);
    fixture.settings = fixture.settings.withValue(StorageSettings.CACHE_BYTES, 8 * FILE_BYTES);
    return fixture.openStore();
  }

  private static void appendSlowly(StoreFixture fixture, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      fixture.appendRounds(1, SEGMENT_COUNT, VALUE_BYTES);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }
  }
}
