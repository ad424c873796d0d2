package io.seglog.replication.leader;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.GapPolicy;
import io.seglog.replication.AppendOptions.Verdict;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.leader.SequenceDecision.CompareRecords;
import io.seglog.replication.leader.SequenceDecision.Duplicate;
import io.seglog.replication.leader.SequenceDecision.Refuse;
import io.seglog.replication.leader.SequenceDecision.Resend;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceConflict;
import io.seglog.replication.producer.SequenceStatus;
import java.util.OptionalLong;

/** Decides by a batch's producer, epoch and sequence whether it is stored. Changes no state. */
final class SequenceValidator {
  private SequenceValidator() {}

  static SequenceDecision validateBatch(
      BatchView batch,
      AppendOptions options,
      ProducerTable producers,
      long commitOffset,
      int nowSeconds) {
    SequenceStatus status = producers.checkSequence(batch, commitOffset);
    if (needsVerdict(batch, options, producers, status)) {
      Verdict verdict = options.verdict();
      if (verdict == null
          || verdict.newestOffset() != producers.getNewestOffset(batch.getProducerId())) {
        return new CompareRecords(describeConflict(batch, producers, status, nowSeconds));
      }
      status = verdict.isNewBatch() ? SequenceStatus.NEXT : status;
    }
    return switch (status) {
      case NEXT ->
          options.order() == BatchOrder.MAY_OVERTAKE ? new Resend() : SequenceDecision.APPEND;
      case NEW_EPOCH -> SequenceDecision.APPEND;
      case NEW_PRODUCER -> SequenceDecision.APPEND_FIRST;
      case RETRY -> new Duplicate(producers.getOriginalOffset(batch));
      case OUT_OF_ORDER, UNKNOWN_PRODUCER ->
          validateGap(batch, options, producers, commitOffset, status);
      case OLD_RETRY, STALE_EPOCH, WINDOW_FULL -> new Refuse(describeFailure(batch, status));
    };
  }

  private static boolean needsVerdict(
      BatchView batch, AppendOptions options, ProducerTable producers, SequenceStatus status) {
    return switch (options.recordCheck()) {
      case NONE -> false;
      case NEW_EPOCH -> status == SequenceStatus.NEW_EPOCH;
      case REPEATED_SEQUENCE -> producers.repeatsSequence(batch);
      case EVERY_BATCH -> true;
    };
  }

  private static SequenceConflict describeConflict(
      BatchView batch, ProducerTable producers, SequenceStatus status, int nowSeconds) {
    boolean repeatsSequence = producers.repeatsSequence(batch);
    return new SequenceConflict(
        producers.describeRetainedBatches(batch.getProducerId(), nowSeconds),
        repeatsSequence,
        status == SequenceStatus.RETRY,
        repeatsSequence ? producers.findOverlappedOffset(batch) : OptionalLong.empty());
  }

  /** Only the oldest batch that its producer may still send can follow missing sequences. */
  private static SequenceDecision validateGap(
      BatchView batch,
      AppendOptions options,
      ProducerTable producers,
      long commitOffset,
      SequenceStatus status) {
    boolean isOldest = options.order() == BatchOrder.OLDEST;
    if (options.order() != BatchOrder.UNCHECKED && !producers.hasProducer(batch.getProducerId())) {
      return isOldest ? SequenceDecision.APPEND_FIRST : new Resend();
    }
    if (options.order() != BatchOrder.UNCHECKED && producers.followsGap(batch)) {
      if (options.gapPolicy() == GapPolicy.ALLOW) {
        return isOldest ? SequenceDecision.APPEND : new Resend();
      }
      // An unclean seal skips all offsets that its segment could have held.
      long newestOffset = producers.getNewestOffset(batch.getProducerId());
      if (options.gapPolicy() == GapPolicy.ALLOW_AFTER_UNCLEAN_SEAL
          && isOldest
          && newestOffset >= 0
          && commitOffset - newestOffset >= Segments.MAX_RECORD_COUNT) {
        return SequenceDecision.APPEND;
      }
    }
    return new Refuse(describeFailure(batch, status));
  }

  private static Failure describeFailure(BatchView batch, SequenceStatus status) {
    String prefix =
        "producerId=%d, epoch=%d, sequence=%d: "
            .formatted(batch.getProducerId(), batch.getProducerEpoch(), batch.getBaseSequence());
    return switch (status) {
      case OLD_RETRY ->
          Failures.create(ErrorCode.DUPLICATE_SEQUENCE, prefix + "the batch was stored earlier");
      case OUT_OF_ORDER ->
          Failures.create(
              ErrorCode.OUT_OF_ORDER_SEQUENCE, prefix + "the sequence is not the next one");
      case UNKNOWN_PRODUCER ->
          Failures.create(
              ErrorCode.UNKNOWN_PRODUCER, prefix + "the range has no state for the producer");
      case STALE_EPOCH ->
          Failures.create(ErrorCode.STALE_EPOCH, prefix + "the producer has a newer epoch");
      case WINDOW_FULL ->
          Failures.createOverloaded(
              prefix + "five earlier batches are not committed",
              AppendAdmission.OVERLOAD_RETRY_DELAY_MILLIS);
      case NEXT, NEW_PRODUCER, NEW_EPOCH, RETRY ->
          throw new AssertionError("status=" + status + " is not a failure");
    };
  }
}
