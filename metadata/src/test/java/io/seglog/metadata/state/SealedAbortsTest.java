package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildTrim;
import static io.seglog.protocol.AbortedIntervals.UNLISTED_PRODUCER_ID;
import static io.seglog.protocol.AbortedIntervals.createInterval;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TransactionEntry;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The aborts that a shard keeps for the sealed segments of a range. */
class SealedAbortsTest {
  private static final int SEGMENT_OFFSET_COUNT = 100;

  private final TestShard shard = new TestShard();
  private final RangeId rangeId = shard.createRange(0);
  private long endOffset;

  @Test
  void listsTrimmedPrefixOfSegmentForScan() {
    sealSegment(List.of(createInterval(1, 10, 20), createInterval(2, 25, 40)));
    sealSegment(List.of(createInterval(3, 110, 120)));

    shard.executeOperation(buildTrim(rangeId, 30));
    shard.restoreFromSnapshot();

    assertThat(listAborts(0))
        .containsExactly(createInterval(UNLISTED_PRODUCER_ID, 0, 30), createInterval(2, 25, 40));
    assertThat(listAborts(100)).containsExactly(createInterval(3, 110, 120));
  }

  @Test
  void listsPrefixThatWasTrimmedBeforeItsSealForScan() {
    shard.executeOperation(buildTrim(rangeId, 30));

    sealSegment(List.of(createInterval(1, 10, 20)));

    assertThat(listAborts(0)).containsExactly(createInterval(UNLISTED_PRODUCER_ID, 0, 20));
  }

  @Test
  void listsNoScanForTrimmedRangeWithoutAborts() {
    sealSegment(List.of());

    shard.executeOperation(buildTrim(rangeId, 30));

    assertThat(listAborts(0)).isEmpty();
  }

  @Test
  void abortsOpenTransactionWhoseMarkerCompactionHasRemoved() {
    RangeTransactions source =
        RangeTransactions.newBuilder()
            .setEndOffset(100)
            .addOpenEntries(TransactionEntry.newBuilder().setProducerId(1).setFirstOffset(90))
            .build();
    SegmentInfo output =
        SegmentInfo.newBuilder().setEpoch(-2).setBaseOffset(100).setEndOffset(200).build();

    RangeTransactions rebuilt =
        SealedTransactions.fromRecord(source).skipSegment(output).toRecord();

    assertThat(rebuilt.getOpenEntriesList()).isEmpty();
    assertThat(rebuilt.getAbortsList()).containsExactly(createInterval(1, 90, 100));
  }

  @Test
  void listsExactlyTheOverlappingAbortsAfterRandomSealsAndTrims() {
    var random = new SplittableRandom(1);
    var expected = new ArrayList<AbortedInterval>();
    long startOffset = 0;
    for (int round = 0; round < 300; round++) {
      var aborts = new ArrayList<AbortedInterval>();
      for (int count = random.nextInt(60); count > 0; count--) {
        // A few transactions are long, and a few end at the gap of an earlier segment.
        long lagCount = random.nextInt(200) == 0 ? random.nextLong(3000) : 0;
        long markerOffset = Math.max(1, endOffset + random.nextLong(100) - lagCount);
        long spanCount = 1 + random.nextLong(random.nextInt(200) == 0 ? 5000 : 150);
        aborts.add(createInterval(count, Math.max(0, markerOffset - spanCount), markerOffset));
      }
      sealSegment(aborts);
      expected.addAll(aborts);
      if (round % 50 == 49) {
        startOffset += SEGMENT_OFFSET_COUNT * random.nextLong(20);
        shard.executeOperation(buildTrim(rangeId, startOffset));
        shard.restoreFromSnapshot();
      }
    }

    expected.sort(Comparator.comparingLong(AbortedInterval::getMarkerOffset));
    for (long offset = startOffset; offset < endOffset; offset += SEGMENT_OFFSET_COUNT) {
      long baseOffset = offset;
      assertThat(listAborts(baseOffset))
          .isEqualTo(
              expected.stream()
                  .filter(abort -> abort.getMarkerOffset() > baseOffset)
                  .filter(abort -> abort.getFirstOffset() < baseOffset + SEGMENT_OFFSET_COUNT)
                  .toList());
    }
  }

  /** Linear work would take ten times as long. The thread's CPU time ignores a busy host. */
  @Test
  void costOfSealAndListingDoesNotGrowWithAbortCount() {
    sealSegmentsWithAborts(600);
    long smallNanos = measureSealsAndListings();
    sealSegmentsWithAborts(9000);

    assertThat(measureSealsAndListings()).isLessThan(4 * smallNanos);
  }

  /** Returns the least CPU time of several rounds, which excludes compilation. */
  private long measureSealsAndListings() {
    long minNanos = Long.MAX_VALUE;
    for (int round = 0; round < 10; round++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      sealSegmentsWithAborts(40);
      for (long index = 0; index < 400; index++) {
        assertThat(listAborts(index * SEGMENT_OFFSET_COUNT)).hasSize(32);
      }
      long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      minNanos = Math.min(minNanos, endNanos - startNanos);
    }
    return minNanos;
  }

  private void sealSegmentsWithAborts(int segmentCount) {
    for (int index = 0; index < segmentCount; index++) {
      sealSegment(
          LongStream.range(endOffset, endOffset + 32)
              .mapToObj(offset -> createInterval(offset, offset, offset + 32))
              .toList());
    }
  }

  private void sealSegment(List<AbortedInterval> aborts) {
    endOffset += SEGMENT_OFFSET_COUNT;
    shard.rollRange(
        rangeId,
        buildSeal(endOffset).toBuilder()
            .setTransactions(
                RangeTransactions.newBuilder().setEndOffset(endOffset).addAllAborts(aborts))
            .build(),
        TestShard.REPLICAS);
    shard.appliedBatches.clear();
  }

  private List<AbortedInterval> listAborts(long offset) {
    var request =
        ListSegments.newBuilder().setFromOffset(offset).setLimit(1).setIncludesAborts(true);
    return shard.listSegments(rangeId, request).getSegments(0).getAbortsList();
  }
}
