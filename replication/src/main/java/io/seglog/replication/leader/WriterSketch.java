package io.seglog.replication.leader;

import static io.seglog.replication.WriterSummary.NO_WRITER;

import io.seglog.protocol.Hashes;
import io.seglog.replication.WriterSummary;

/**
 * Tracks the min-hash of a range's current writers in constant space. It counts turns, which are
 * runs of batches from one writer, so that a producer that writes in bursts counts like any other.
 */
sealed class WriterSketch permits RangeActivity {
  /** By then, an equally active writer has had no turn with a probability of about 2%. */
  private static final int CONFIRMING_TURN_COUNT = 5;

  /** The least writer has left if it has missed this many times its expected interval. */
  private static final int MAX_MISSED_INTERVAL_COUNT = 32;

  private static final int MAX_WRITER_COUNT = 1 << 20;

  private long minWriter = NO_WRITER;
  private long confirmedMinWriter = NO_WRITER;
  private long lastWriter = NO_WRITER;
  private long batchCount;

  /** One bit per writer, chosen by its hash. */
  private long writerBits;

  private int minWriterTurnCount;
  private int remainingTurnCount;
  private boolean nearby;

  void addBatch(long writerKey, boolean isClientInLocalDatacenter) {
    batchCount++;
    long writer = hashWriter(writerKey);
    if (writer == lastWriter) {
      return;
    }
    lastWriter = writer;
    writerBits |= 1L << (writer >>> 1);
    if (writer > minWriter && --remainingTurnCount > 0) {
      return;
    }
    if (writer != minWriter) {
      if (writer > minWriter && confirmedMinWriter == minWriter) {
        confirmedMinWriter = NO_WRITER;
        writerBits = 0;
      }
      minWriter = writer;
      minWriterTurnCount = 0;
    }
    int expectedWriterCount = (int) Math.min(MAX_WRITER_COUNT, Long.MAX_VALUE / writer);
    remainingTurnCount = MAX_MISSED_INTERVAL_COUNT * (2 + expectedWriterCount);
    nearby = isClientInLocalDatacenter;
    if (minWriterTurnCount < CONFIRMING_TURN_COUNT
        && ++minWriterTurnCount == CONFIRMING_TURN_COUNT) {
      confirmedMinWriter = writer;
    }
  }

  /** Returns a summary in which {@code placementGroup} is the only writer. */
  WriterSummary createGroupSummary(String placementGroup) {
    long writer = hashWriter(placementGroup.hashCode());
    return new WriterSummary(writer, writer, writer, batchCount, /* writerCount= */ 1, nearby);
  }

  private static long hashWriter(long writerKey) {
    return Hashes.mixBits(writerKey) >>> 1 | 1;
  }

  WriterSummary createSummary() {
    return new WriterSummary(
        minWriter, confirmedMinWriter, lastWriter, batchCount, Long.bitCount(writerBits), nearby);
  }
}
