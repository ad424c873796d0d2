package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.runtime.network.SharedBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads whose results refer to cache pages and pooled buffers until a consumer releases them. */
final class SharedReadTest {
  private static final int CACHE_BYTES = 32 << 20;
  private static final int VALUE_BYTES = 20_000;

  private record HeldResult(ByteBuf batches, ByteBuf expectedCopy) {}

  private final StoreFixture fixture = new StoreFixture(1);
  private final List<HeldResult> heldResults = new ArrayList<>();

  SharedReadTest() {
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, CACHE_BYTES)
            .withValue(StorageSettings.FILE_BYTES, "4MiB")
            .withValue(StorageSettings.RESERVED_BYTES, "64MiB");
    fixture.openStore();
  }

  @Test
  void keepsLentBatchesIntactAndMemoryBoundedWhileAppendsEvictEveryPage() {
    for (int round = 0; round < 80; round++) {
      fixture.appendRounds(50, 1, VALUE_BYTES);
      holdResult(50L * round, VALUE_BYTES);

      assertThat(fixture.getMetric("cache_bytes")).isLessThanOrEqualTo(CACHE_BYTES);
    }

    assertThat(fixture.getMetric("disk_reads")).isZero();
    assertThat(fixture.getMetric("lent_cache_bytes")).isEqualTo(CACHE_BYTES / 4);
    verifyAndReleaseResults();
    fixture.simulator.runFor(Duration.ofSeconds(1));
    assertThat(fixture.getMetric("lent_cache_bytes")).isZero();
    fixture.assertContents(0, 80 * 50);
  }

  @Test
  void boundsPooledBuffersThatConsumersHoldAndFreesThemWhenIdle() {
    fixture.appendRounds(600, 1, VALUE_BYTES);
    fixture.restartAfterPowerLoss();

    for (int offset = 0; offset < 600; offset += 20) {
      holdResult(offset, 20 * VALUE_BYTES);
    }
    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getMetric("read_buffer_bytes")).isBetween(1L, CACHE_BYTES / 8L);
    verifyAndReleaseResults();
    fixture.simulator.runFor(Duration.ofMinutes(1));
    assertThat(fixture.getMetric("read_buffer_bytes")).isZero();
  }

  @Test
  void leavesHeldResultsValidAfterCloseAndThenFreesAllMemory() {
    fixture.appendRounds(2000, 1, VALUE_BYTES);
    holdResult(0, 1 << 20);
    holdResult(1990, 1 << 20);
    assertThat(fixture.getMetric("disk_reads")).isPositive();

    fixture.simulator.<Boolean>awaitResult(done -> fixture.store.close(() -> done.accept(true)));

    verifyAndReleaseResults();
    assertThat(fixture.machine.getProcess().getBufferBytes()).isZero();
  }

  @ParameterizedTest(name = "segmentCount={0}, maxValueBytes={1}")
  @CsvSource({"1, 60000", "2, 40000", "7, 100000", "3, 1000", "2, 3000000"})
  void returnsSameBatchesAsCopyingReadFromCacheLogFilesAndPackFiles(
      int segmentCount, int maxValueBytes) {
    RandomGenerator random = fixture.simulator.getRandom();
    for (long sizeBytes = 0; sizeBytes < 9 << 20; sizeBytes += segmentCount * maxValueBytes / 2) {
      fixture.appendRounds(1, segmentCount, random.nextInt(maxValueBytes));
    }

    for (int stage = 0; stage < 3; stage++) {
      for (int i = 0; i < 20; i++) {
        long offset = random.nextLong(fixture.getSegment(0).getEndOffset());
        holdResult(offset, random.nextInt(1 << random.nextInt(12, 23)));
        if (random.nextBoolean()) {
          verifyAndReleaseResults();
        }
      }
      verifyAndReleaseResults();
      fixture.restartAfterPowerLoss();
      fixture.simulator.runFor(Duration.ofMinutes(stage));
    }
  }

  @Test
  void stopsBeforeDamagedChunk() {
    fixture.appendRounds(100, 1, VALUE_BYTES);
    fixture.closeStore();
    fixture.openStore();
    // Each batch has a frame of five blocks.
    fixture.disk.flipBit(fixture.listFiles(".log").getFirst(), 30 * 5 * 4096 + 1000);

    holdResult(0, 1 << 20);

    assertThat(heldResults.getFirst().batches.readableBytes() / VALUE_BYTES).isEqualTo(30);
    assertThat(fixture.getSegment(0).isDamaged()).isTrue();
    verifyAndReleaseResults();
  }

  /** Retains the result of a shared read, like a consumer that does not read its socket. */
  private void holdResult(long offset, int maxBytes) {
    StoredSegment segment = fixture.getSegment(0);
    Result<ByteBuf> result =
        fixture.simulator.awaitResult(callback ->
            segment.readSharedBatches(
                offset,
                segment.getEndOffset(),
                maxBytes,
                Long.MAX_VALUE,
                read -> callback.accept(read.map(ByteBuf::retain))));
    byte[] expected =
        fixture.readBatches(segment, offset, segment.getEndOffset(), maxBytes).getValue();
    if (expected.length > 256 << 10) {
      assertThat(result.getValue()).isInstanceOf(SharedBuffer.class);
    }
    heldResults.add(
        new HeldResult(result.getValue(), StoreFixture.wrapBatch(expected).getBuffer()));
  }

  private void verifyAndReleaseResults() {
    for (HeldResult result : heldResults) {
      assertThat(ByteBufUtil.equals(result.batches, result.expectedCopy)).isTrue();
      var firstBatch = new BatchView();
      firstBatch.wrapBuffer(result.batches, 0);
      assertThat(firstBatch.hasValidChecksum()).isTrue();
      result.batches.release();
    }
    heldResults.clear();
  }
}
