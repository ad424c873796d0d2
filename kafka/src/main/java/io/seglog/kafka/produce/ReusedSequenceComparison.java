package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeReader;
import io.seglog.replication.producer.RetainedBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Compares a batch that repeats a sequence with the retained batches of its producer. Unlike in
 * {@link RetainedBatchComparison}, a retry may have new timestamps, and a match can acknowledge the
 * batch, so it must cover every record.
 */
final class ReusedSequenceComparison {
  enum Outcome {
    /**
     * The overlapped batch has the same keys, values and headers. If it is removed, it also has the
     * same base timestamp.
     */
    EQUAL,
    /**
     * A retained batch contains the first record, or the overlapped records are not retained, are
     * removed, or are newer, as they are for a delayed request.
     */
    POSSIBLE_COPY,
    DIFFERENT
  }

  /** The overlapped offset of a batch whose sequence is older than the retained ones. */
  static final long NOT_RETAINED = Long.MAX_VALUE;

  private final RangeReader reader;
  private final LeaderRange range;
  private final long[] baseOffsets;
  private final long overlappedOffset;
  private final BatchDigest digest;
  private final List<CommittedBatch> committedBatches;
  private final long baseTimestamp;
  private final long timestamp;
  private final int keySizeBytes;
  private final ByteBuf content;
  private final List<BatchDigest> displacedDigests = new ArrayList<>();
  private Outcome outcome;
  private boolean displacesRemovedBatch;
  private boolean lacksOriginal;
  private OptionalLong maxReadTimestamp = OptionalLong.empty();

  /**
   * {@code baseOffsets} name committed batches. The one at {@code overlappedOffset} contains the
   * base sequence of {@code batch}.
   */
  ReusedSequenceComparison(
      RangeReader reader,
      LeaderRange range,
      BatchView batch,
      BatchDigest digest,
      List<CommittedBatch> committedBatches,
      long[] baseOffsets,
      long overlappedOffset) {
    this.reader = reader;
    this.range = range;
    this.baseOffsets = baseOffsets;
    this.overlappedOffset = overlappedOffset;
    outcome = overlappedOffset == NOT_RETAINED ? Outcome.POSSIBLE_COPY : Outcome.DIFFERENT;
    this.digest = digest;
    this.committedBatches = committedBatches;
    baseTimestamp = batch.getBaseTimestamp();
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      cursor.nextRecord();
      timestamp = cursor.getCreateTimestamp();
      keySizeBytes = cursor.getKeySizeBytes();
      content = Unpooled.copiedBuffer(RetainedBatchComparison.sliceContent(cursor));
    }
  }

  boolean displacesRemovedBatch() {
    return displacesRemovedBatch;
  }

  /** Returns whether the overlapped batch is removed, and this leader has no digest of it. */
  boolean lacksOriginal() {
    return lacksOriginal;
  }

  Outcome getOutcome() {
    return outcome;
  }

  /**
   * Returns whether the batch is certainly newer than those that its producer has stored. If {@code
   * retained} has no maximum timestamp, its readable batches decide.
   */
  boolean isNewerThan(RetainedBatches retained) {
    return timestamp
        > (retained.hasMaxTimestamp()
            ? retained.maxTimestamp()
            : maxReadTimestamp.orElse(Long.MAX_VALUE));
  }

  /** Returns the known batches from the overlapped one on, unless the outcome is EQUAL. */
  List<BatchDigest> getDisplacedDigests() {
    return displacedDigests;
  }

  /** {@code callback} may run inline. */
  void compareBatches(Consumer<Result<Outcome>> callback) {
    compareBatch(baseOffsets.length - 1, callback);
  }

  /** Starts with the newest batch, which is the usual original of a retry. */
  private void compareBatch(int index, Consumer<Result<Outcome>> callback) {
    if (index < 0 || outcome == Outcome.EQUAL) {
      callback.accept(Result.ofValue(outcome));
      return;
    }
    reader.readBatches(
        range,
        baseOffsets[index],
        Isolation.READ_UNCOMMITTED,
        /* maxBytes= */ 1,
        result -> {
          if (result.isFailure() && !result.hasErrorCode(ErrorCode.OFFSET_OUT_OF_RANGE)) {
            callback.accept(Result.ofFailure(result.getFailure()));
            return;
          }
          updateOutcome(
              baseOffsets[index], result.isSuccess() ? result.getValue() : Unpooled.EMPTY_BUFFER);
          compareBatch(index - 1, callback);
        });
  }

  private void updateOutcome(long baseOffset, ByteBuf batches) {
    var stored = new BatchView();
    stored.wrapBuffer(batches, batches.readerIndex());
    boolean isDisplaced = baseOffset >= overlappedOffset;
    // Compaction regroups records into batches without a producer.
    if (!batches.isReadable()
        || stored.getBaseOffset() != baseOffset
        || stored.getProducerId() == BatchView.NO_PRODUCER_ID) {
      if (isDisplaced) {
        compareRemovedBatch(baseOffset);
      }
      return;
    }
    if (isDisplaced) {
      BatchDigest storedDigest = BatchDigest.computeDigest(stored, digest.includesTimestamps());
      if (baseOffset == overlappedOffset && storedDigest.equals(digest)) {
        outcome = Outcome.EQUAL;
        return;
      }
      displacedDigests.add(storedDigest);
    }
    long storedTimestamp = RetainedBatchComparison.readFirstTimestamp(stored);
    maxReadTimestamp =
        OptionalLong.of(Math.max(storedTimestamp, maxReadTimestamp.orElse(Long.MIN_VALUE)));
    if ((isDisplaced && storedTimestamp > timestamp) || containsFirstRecord(stored)) {
      outcome = Outcome.POSSIBLE_COPY;
    }
  }

  private void compareRemovedBatch(long baseOffset) {
    displacesRemovedBatch = true;
    outcome = Outcome.POSSIBLE_COPY;
    lacksOriginal |=
        baseOffset == overlappedOffset
            && committedBatches.stream()
                .noneMatch(committed -> committed.baseOffset() == baseOffset);
    if (baseOffset == overlappedOffset
        && committedBatches.contains(new CommittedBatch(baseOffset, digest, baseTimestamp))) {
      outcome = Outcome.EQUAL;
    }
    committedBatches.stream()
        .filter(committed -> committed.baseOffset() == baseOffset)
        .forEach(committed -> displacedDigests.add(committed.digest()));
  }

  private boolean containsFirstRecord(BatchView stored) {
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(stored);
      while (cursor.nextRecord()) {
        if (cursor.getKeySizeBytes() == keySizeBytes
            && RetainedBatchComparison.sliceContent(cursor).equals(content)) {
          return true;
        }
      }
      return false;
    }
  }
}
