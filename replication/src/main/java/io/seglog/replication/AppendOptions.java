package io.seglog.replication;

import io.seglog.replication.fairness.AppendSender;
import org.jspecify.annotations.Nullable;

/**
 * How a range's leader treats one batch. An instance may serve any number of appends.
 *
 * @param writerKey identifies the writer to placement, equally for all ranges and brokers
 * @param isClientInLocalDatacenter whether the client is known to be in this broker's data center
 * @param awaitsSegment whether the append waits, or fails, if its range has no writable segment
 * @param verdict the conclusion from an earlier {@link AppendListener#onComparisonRequired}
 * @param minTransactionNumber no transaction with a lower number can have sent a version 1 batch
 * @param sender the connection whose share the batch counts toward, if a client has sent it
 */
public record AppendOptions(
    long writerKey,
    boolean isClientInLocalDatacenter,
    boolean awaitsSegment,
    BatchOrder order,
    GapPolicy gapPolicy,
    RecordCheck recordCheck,
    @Nullable Verdict verdict,
    TransactionMode transactionMode,
    long minTransactionNumber,
    @Nullable AppendSender sender) {

  /** When the {@link BatchOrder#OLDEST} batch of a known producer may follow a sequence gap. */
  public enum GapPolicy {
    REFUSE,
    /** If an unclean seal follows the producer's newest batch, and so has lost the missing ones. */
    ALLOW_AFTER_UNCLEAN_SEAL,
    /** The producer continues its sequence after a batch that it has given up. */
    ALLOW
  }

  /** Which batches need a {@link Verdict}, because their sequence does not identify them. */
  public enum RecordCheck {
    NONE,
    /** The first batch of a higher epoch. */
    NEW_EPOCH,
    /** A batch whose sequence the producer's epoch has passed. */
    REPEATED_SEQUENCE,
    EVERY_BATCH
  }

  /**
   * The conclusion from a comparison of a batch with the stored batches of its producer.
   *
   * @param newestOffset the verdict holds only while this is the producer's newest base offset
   * @param isNewBatch whether to store the batch under any sequence; otherwise the sequence decides
   */
  public record Verdict(long newestOffset, boolean isNewBatch) {}

  /** Returns the options for batches that count toward no share. */
  public static AppendOptions ofWriter(long writerKey, boolean isClientInLocalDatacenter) {
    return ofWriter(writerKey, isClientInLocalDatacenter, /* sender= */ null);
  }

  /** Returns the options for a producer whose sequences identify its batches. */
  public static AppendOptions ofWriter(
      long writerKey, boolean isClientInLocalDatacenter, @Nullable AppendSender sender) {
    return new AppendOptions(
        writerKey,
        isClientInLocalDatacenter,
        /* awaitsSegment= */ true,
        BatchOrder.UNCHECKED,
        GapPolicy.REFUSE,
        RecordCheck.NONE,
        /* verdict= */ null,
        TransactionMode.NONE,
        /* minTransactionNumber= */ 0,
        sender);
  }

  public AppendOptions withSegmentWait(boolean awaits) {
    return copyOptions(awaits, order, gapPolicy, recordCheck, verdict, transactionMode);
  }

  public AppendOptions withOrder(BatchOrder newOrder, GapPolicy newGapPolicy) {
    return copyOptions(
        awaitsSegment, newOrder, newGapPolicy, recordCheck, verdict, transactionMode);
  }

  public AppendOptions withRecordCheck(RecordCheck check) {
    return copyOptions(awaitsSegment, order, gapPolicy, check, verdict, transactionMode);
  }

  public AppendOptions withTransactionMode(TransactionMode mode) {
    return mode == transactionMode
        ? this
        : copyOptions(awaitsSegment, order, gapPolicy, recordCheck, verdict, mode);
  }

  public AppendOptions withMinTransactionNumber(long number) {
    return number == minTransactionNumber
        ? this
        : new AppendOptions(
            writerKey,
            isClientInLocalDatacenter,
            awaitsSegment,
            order,
            gapPolicy,
            recordCheck,
            verdict,
            transactionMode,
            number,
            sender);
  }

  /** An append with a verdict precedes those that wait for a segment, which arrived after it. */
  public AppendOptions withVerdict(long newestOffset, boolean isNewBatch) {
    return copyOptions(
        awaitsSegment,
        order,
        gapPolicy,
        recordCheck,
        new Verdict(newestOffset, isNewBatch),
        transactionMode);
  }

  private AppendOptions copyOptions(
      boolean awaits,
      BatchOrder newOrder,
      GapPolicy newGapPolicy,
      RecordCheck check,
      @Nullable Verdict newVerdict,
      TransactionMode mode) {
    return new AppendOptions(
        writerKey,
        isClientInLocalDatacenter,
        awaits,
        newOrder,
        newGapPolicy,
        check,
        newVerdict,
        mode,
        minTransactionNumber,
        sender);
  }
}
