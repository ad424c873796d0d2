package io.seglog.loadgen.verification;

import io.seglog.loadgen.verification.SendHistory.FailedSends;
import io.seglog.loadgen.workload.RangeSlot;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the records that one reader receives from one range. Not thread-safe. */
public final class RangeVerifier {
  private final RangeSlot range;
  private final int slot;
  private final int readerIndex;
  private final Violations violations;
  private final long[] nextSequences;
  private final long[] offsetDigests;
  private final Map<Integer, SequenceSet> skippedSequencesByProducer = new HashMap<>();
  private volatile long nextOffset;

  public RangeVerifier(RangeSlot range, int readerIndex, int producerCount, Violations violations) {
    this.range = range;
    this.readerIndex = readerIndex;
    this.violations = violations;
    slot = range.slot();
    nextSequences = new long[producerCount];
    offsetDigests = new long[producerCount];
  }

  /** Checks offset, content and order. Returns whether the record is intact and new. */
  public boolean verifyRecord(long offset, long key, ByteBuffer value) {
    if (offset != nextOffset) {
      reportViolation("received offset=%d, expected offset=%d".formatted(offset, nextOffset));
    }
    nextOffset = offset + 1;
    if (!RecordFormat.isIntact(value, key, slot)) {
      reportViolation(
          "the record at offset=%d is corrupt or belongs to another range".formatted(offset));
      return false;
    }
    int producerIndex = RecordFormat.getProducerIndex(value);
    long sequence = RecordFormat.getSequence(value);
    long expectedSequence = nextSequences[producerIndex];
    if (sequence < expectedSequence) {
      reportSequence(producerIndex, sequence, "is duplicated or reordered at offset=" + offset);
      return false;
    }
    if (sequence > expectedSequence) {
      // Legal if those sends failed, which their producer may not know yet.
      getSkippedSequences(producerIndex).addInterval(expectedSequence, sequence);
    }
    nextSequences[producerIndex] = sequence + 1;
    offsetDigests[producerIndex] += SendHistory.hashOffset(sequence, offset);
    return true;
  }

  public RangeSlot getRange() {
    return range;
  }

  /** Returns how many offsets up to the highest acknowledged one are unread. Thread-safe. */
  public long countUnreadRecords(List<SendHistory> histories) {
    long endOffset = 0;
    for (SendHistory history : histories) {
      endOffset =
          Math.max(endOffset + history.getCountWithoutOffset(slot), history.getEndOffset(slot));
    }
    return Math.max(0, endOffset - nextOffset);
  }

  /** Compares what was read with each producer's history. Call it once, after all have stopped. */
  public void verifyCompleteness(List<SendHistory> histories) {
    for (int producerIndex = 0; producerIndex < histories.size(); producerIndex++) {
      verifyStream(producerIndex, histories.get(producerIndex));
    }
  }

  public void reportViolation(String description) {
    violations.addViolation("reader=%d %s: %s".formatted(readerIndex, range, description));
  }

  private void verifyStream(int producerIndex, SendHistory history) {
    FailedSends failedSends = history.getFailedSends(slot);
    SequenceSet missing = skippedSequencesByProducer.getOrDefault(producerIndex, new SequenceSet());
    missing.addInterval(nextSequences[producerIndex], history.getSentCount(slot));
    missing
        .findFirstNotIn(failedSends.failed())
        .ifPresent(sequence ->
            reportSequence(
                producerIndex,
                sequence,
                "was acknowledged and not read; reading ended at offset=" + nextOffset));
    failedSends
        .rejected()
        .findFirstNotIn(missing)
        .ifPresent(
            sequence -> reportSequence(producerIndex, sequence, "was rejected and yet stored"));
    // The digests are comparable only if no record with an unknown outcome was stored.
    boolean readExactlyAcknowledged = missing.getCount() == failedSends.failed().getCount();
    if (readExactlyAcknowledged
        && history.getEndOffset(slot) > 0
        && offsetDigests[producerIndex] != history.getOffsetDigest(slot)) {
      reportViolation(
          "producer=%d was acknowledged other offsets than were read".formatted(producerIndex));
    }
  }

  private SequenceSet getSkippedSequences(int producerIndex) {
    return skippedSequencesByProducer.computeIfAbsent(producerIndex, _ -> new SequenceSet());
  }

  private void reportSequence(int producerIndex, long sequence, String problem) {
    reportViolation("producer=%d sequence=%d %s".formatted(producerIndex, sequence, problem));
  }
}
