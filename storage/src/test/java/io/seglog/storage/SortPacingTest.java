package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sorting beside open-loop appends of 30 MB/s, with pack files of 32 MiB. */
final class SortPacingTest {
  private static final int SEGMENT_COUNT = 64;
  private static final int VALUE_BYTES = 1900;
  private static final int RECORDS_PER_MILLISECOND = 15;

  private final StoreFixture fixture = new StoreFixture(1);
  private final List<Long> latenciesNanos = new ArrayList<>();
  private int recordCount;

  /** A write of 512 KiB occupies this device for 3.5 ms, and one of 128 KiB for 0.9 ms. */
  @Test
  void delaysCommitsByAtMostOneSmallWrite() {
    openStore(Duration.ofNanos(100_000), Duration.ofNanos(100_000));
    fixture.disk.setBytesPerSecond(150_000_000);

    appendFor(Duration.ofSeconds(5));

    assertThat(findP99()).isLessThan(Duration.ofMillis(3));
    assertSortedFromCache(3);
  }

  @Test
  void keepsWriteRateEven() {
    openStore(Duration.ofNanos(100_000), Duration.ofNanos(100_000));
    long maxWrittenBytes = 0;

    for (int index = 0; index < 40; index++) {
      long previousBytes = fixture.getMetric("written_bytes");
      appendFor(Duration.ofMillis(100));
      maxWrittenBytes =
          Math.max(maxWrittenBytes, fixture.getMetric("written_bytes") - previousBytes);
    }

    // The log takes 3.3 MB of that.
    assertThat(maxWrittenBytes).isLessThan(8_000_000);
    assertSortedFromCache(2);
  }

  /** Writes of 128 KiB would sort 20 MB/s. */
  @Test
  void enlargesWritesBeforeLogFilesLeaveCache() {
    openStore(Duration.ofMillis(1), Duration.ofMillis(12));

    appendFor(Duration.ofSeconds(9));

    assertSortedFromCache(6);
  }

  private void openStore(Duration minLatency, Duration maxLatency) {
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "64MiB")
            .withValue(StorageSettings.FILE_BYTES, "8MiB")
            .withValue(StorageSettings.RESERVED_BYTES, "128MiB");
    fixture.disk.setLatency(minLatency, maxLatency);
    fixture.openStore();
    for (int rangeIndex = 0; rangeIndex < SEGMENT_COUNT; rangeIndex++) {
      fixture.store.createSegment(StoreFixture.createSegmentId(rangeIndex), 0);
    }
  }

  /** Bypasses the fixture's copy of each batch, to save heap. */
  private void appendFor(Duration duration) {
    for (long remainingMillis = duration.toMillis(); remainingMillis > 0; remainingMillis--) {
      for (int index = 0; index < RECORDS_PER_MILLISECOND; index++) {
        StoredSegment segment = fixture.getSegment(recordCount++ % SEGMENT_COUNT);
        byte[] batch = fixture.createBatch(segment.getEndOffset(), 1, VALUE_BYTES, 0);
        segment.appendBatch(StoreFixture.wrapBatch(batch));
      }
      long startNanos = fixture.simulator.getNanoTime();
      fixture.store.awaitDurability(
          _ -> latenciesNanos.add(fixture.simulator.getNanoTime() - startNanos));
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
  }

  private Duration findP99() {
    return Duration.ofNanos(
        latenciesNanos.stream().sorted().toList().get(latenciesNanos.size() * 99 / 100));
  }

  private void assertSortedFromCache(int minPackCount) {
    assertThat(fixture.getMetric("cleaner_passes")).isGreaterThanOrEqualTo(minPackCount);
    assertThat(fixture.getMetric("read_bytes")).isZero();
    // The unsorted files are those that fit in the cache, those of one pass, and the next one.
    assertThat(fixture.listFiles(".log")).hasSizeLessThanOrEqualTo(13);
  }
}
