package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The behavior of a store on a healthy disk. */
final class SegmentStoreTest {
  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void urgentReadOvertakesQueuedReads() {
    var restarted = new StoreFixture(1).openStore();
    restarted.appendRounds(3, 1, 100);
    restarted.restartAfterPowerLoss();
    var completions = new ArrayList<Boolean>();

    for (int i = 0; i <= 20; i++) {
      boolean urgent = i == 20;
      restarted.getSegment(0).readBatches(0, 1, 1, urgent, _ -> completions.add(urgent));
    }
    restarted.simulator.runUntil(() -> completions.size() == 21, StoreFixture.TIMEOUT);

    assertThat(completions.indexOf(true)).isLessThan(10);
  }

  @Test
  void commitsWritesOfManySegmentsWithOneSync() {
    fixture.appendRounds(1, 1, 10);
    long syncCount = fixture.disk.getSyncCount();
    int fileCount = fixture.disk.listFiles().size();

    fixture.appendRounds(1, 25, 10);

    assertThat(fixture.disk.getSyncCount()).isEqualTo(syncCount + 1);
    assertThat(fixture.disk.listFiles()).hasSize(fileCount);
  }

  @Test
  void notifiesListenerWhenWriteSequenceIsDurable() {
    List<Long> durableSequences = new ArrayList<>();
    fixture.store.addCommitListener(() -> durableSequences.add(fixture.store.getDurableSequence()));

    long sequence = fixture.appendRecord(0, 10);
    assertThat(fixture.store.getDurableSequence()).isLessThan(sequence);
    fixture.awaitDurability();

    assertThat(durableSequences).containsExactly(sequence);
  }

  @Test
  void writesNothingWhileIdle() {
    fixture.appendRounds(100, 5, 200);
    fixture.simulator.runFor(Duration.ofMinutes(10));
    long modificationCount = fixture.disk.getModificationCount();

    fixture.simulator.runFor(Duration.ofMinutes(10));

    assertThat(fixture.disk.getModificationCount()).isEqualTo(modificationCount);
  }

  @Test
  void findsEveryCachedBatchBeforeItIsDurable() {
    for (int i = 0; i < 500; i++) {
      fixture.appendRecord(0, 10);
      fixture.appendRecord(1, 10);
    }

    for (long offset = 0; offset < 500; offset++) {
      ByteBuf destination = Unpooled.buffer();
      assertThat(fixture.getSegment(0).readCachedBatches(offset, 500, 1, destination))
          .isEqualTo(offset + 1);
      assertThat(destination.getLong(0)).isEqualTo(offset);
    }
  }

  @Test
  void keepsTailCachedDuringCatchUpRead() {
    fixture.appendRounds(200, 1, 500);

    fixture.assertContents(0, 200);

    StoredSegment segment = fixture.getSegment(0);
    assertThat(segment.readCachedBatches(0, 200, 1000, Unpooled.buffer())).isZero();
    assertThat(segment.readCachedBatches(198, 200, 5000, Unpooled.buffer())).isEqualTo(200);
    assertThat(fixture.getMetric("cache_bytes")).isLessThanOrEqualTo(8 << 10);
  }

  @Test
  void prefetchesFileAndItsSuccessorsOnceForManyReads() {
    fixture.appendRounds(100, 5, 200);

    for (int rangeIndex = 0; rangeIndex < 5; rangeIndex++) {
      fixture.readBatches(fixture.getSegment(rangeIndex), 0, 1, 1);
    }

    assertThat(fixture.getMetric("prefetched_files")).isEqualTo(4);
  }

  @Test
  void throttlesDiskReadsOnlyWhileCommitsAreSlow() {
    fixture.appendRounds(100, 1, 500);
    fixture.assertContents(0, 100);
    assertThat(fixture.getMetric("throttled_reads")).isZero();

    fixture.disk.setLatency(Duration.ofMillis(20), Duration.ofMillis(20));
    fixture.appendRounds(10, 1, 500);

    fixture.assertContents(0, 110);
    assertThat(fixture.getMetric("throttled_reads")).isPositive();
  }

  @Test
  void findsEachSegmentInIndexWithSeveralBlocks() {
    fixture.appendRounds(20, 200, 10);
    fixture.restartAfterPowerLoss();

    for (int rangeIndex = 0; rangeIndex < 200; rangeIndex++) {
      fixture.assertContents(rangeIndex, 20);
    }
    assertThat(fixture.getMetric("rebuilt_indexes")).isZero();
  }

  @Test
  void storesBatchLargerThanCacheAndFile() {
    fixture.appendRounds(2, 1, 5 << 20);
    fixture.appendRounds(1, 1, 10);
    assertThat(fixture.getMetric("cache_bytes")).isLessThanOrEqualTo(8 << 10);

    fixture.restartAfterPowerLoss();

    fixture.assertContents(0, 3);
  }

  @Test
  void findsScanOffsetShortlyBeforeTimestamp() {
    fixture.appendRounds(300, 1, 3000);
    fixture.restartAfterPowerLoss();

    assertThat(findScanOffset(0)).isZero();
    assertThat(findScanOffset(200)).isBetween(150L, 200L);
    assertThat(findScanOffset(300)).isEqualTo(300);
  }

  @Test
  void dropsUnpublishedReplacementAtRestart() {
    fixture.appendRounds(3, 1, 100);
    StoredSegment replacement = fixture.store.createReplacement(StoreFixture.createSegmentId(0), 0);
    replacement.appendBatch(StoreFixture.wrapBatch(fixture.createBatch(0, 1, 10, 0)));
    fixture.awaitDurability();

    fixture.restartAfterPowerLoss();

    fixture.assertContents(0, 3);
  }

  @Test
  void refusesReadsAndIgnoresWritesAfterDelete() {
    fixture.appendRounds(1, 1, 100);
    StoredSegment segment = fixture.getSegment(0);

    fixture.store.deleteSegment(segment);
    long sequence = segment.appendBatch(StoreFixture.wrapBatch(fixture.createBatch(1, 1, 10, 0)));
    fixture.awaitDurability();

    assertThat(fixture.store.getDurableSequence()).isLessThan(sequence);
    assertThat(fixture.readSegment(segment).getFailure().getCode())
        .isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(fixture.store.listSegments()).isEmpty();
  }

  @Test
  void rejectsBatchThatLeavesOffsetGap() {
    fixture.appendRounds(1, 1, 100);

    assertThatThrownBy(() ->
            fixture
                .getSegment(0)
                .appendBatch(StoreFixture.wrapBatch(fixture.createBatch(2, 1, 10, 0))))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("baseOffset=2");
  }

  @Test
  void refusesReadsBeyondQueueLimit() {
    fixture.appendRounds(100, 1, 500);
    List<Result<ByteBuf>> inlineResults = new ArrayList<>();

    for (int i = 0; i < 20_000; i++) {
      fixture.getSegment(0).readBatches(0, 1, 1, inlineResults::add);
    }

    assertThat(inlineResults)
        .isNotEmpty()
        .allMatch(result -> result.hasErrorCode(ErrorCode.OVERLOADED));
  }

  private long findScanOffset(long timestamp) {
    return fixture.getSegment(0).findScanOffset(timestamp);
  }
}
