package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;

/**
 * Packs the records that survive a compaction into batches that leave no offset uncovered, so that
 * stores and readers need not know about gaps. Each record keeps its offset, codec, timestamp and
 * leader epoch: librdkafka commits no position whose epoch is below that of its last commit.
 *
 * <p>A batch is empty or ends with a record, because some Kafka clients fetch next after the last
 * record that they got, and would get the same batch again.
 */
public final class SparseBatchWriter {
  /** The most offsets that one batch covers. */
  public static final int MAX_OFFSET_COUNT = 1 << 24;

  private static final long NO_APPEND_TIME = Long.MIN_VALUE;

  private final int maxBatchBytes;
  private final int maxUnsplitBytes;
  private final ByteBuf openBatch = Unpooled.buffer();
  private final BatchView view = new BatchView();
  private ByteBuf closedBatches = Unpooled.buffer();
  private BatchBuilder builder = new BatchBuilder(openBatch, 0);
  private Compression compression = Compression.NONE;
  private long appendTime = NO_APPEND_TIME;
  private int leaderEpoch;
  private long baseOffset;
  private long recordEndOffset;
  private long closedBytes;
  private long maxTimestamp = -1;

  /**
   * Only a batch with one record exceeds {@code maxBatchBytes} before compression. {@code
   * leaderEpoch} is for the empty batches that precede the first record.
   */
  public SparseBatchWriter(long baseOffset, int leaderEpoch, int maxBatchBytes) {
    this(baseOffset, leaderEpoch, maxBatchBytes, maxBatchBytes);
  }

  /**
   * Lets the records of one compressed source share a batch of up to {@code maxUnsplitBytes} before
   * compression, because a split loses the redundancy between them.
   */
  public SparseBatchWriter(
      long baseOffset, int leaderEpoch, int maxBatchBytes, int maxUnsplitBytes) {
    this.maxUnsplitBytes = maxUnsplitBytes;
    this.baseOffset = baseOffset;
    this.leaderEpoch = leaderEpoch;
    this.maxBatchBytes = maxBatchBytes;
  }

  /** Returns batches without records that cover [{@code baseOffset}, {@code endOffset}). */
  public static ByteBuf createEmptyBatches(long baseOffset, long endOffset, int leaderEpoch) {
    var writer = new SparseBatchWriter(baseOffset, leaderEpoch, 0);
    writer.closeBatches(endOffset);
    return writer.takeBatches();
  }

  /** Copies the current record of {@code cursor}, which iterates over {@code source}. */
  public void copyRecord(BatchView source, RecordCursor cursor) {
    Compression sourceCompression = Compression.fromAttributes(source.getAttributes());
    long sourceAppendTime = source.hasAppendTime() ? source.getMaxTimestamp() : NO_APPEND_TIME;
    int recordBytes = BatchBuilder.MAX_RECORD_PREFIX_BYTES + cursor.getEncodedContentBytes();
    boolean continuesSource =
        sourceCompression != Compression.NONE && recordEndOffset > source.getBaseOffset();
    boolean fits =
        sourceCompression == compression
            && sourceAppendTime == appendTime
            && source.getLeaderEpoch() == leaderEpoch
            && builder.getSizeBytes() + recordBytes
                <= (continuesSource ? maxUnsplitBytes : maxBatchBytes);
    long offset = cursor.getOffset();
    if (builder.getRecordCount() > 0 && (!fits || offset - baseOffset >= MAX_OFFSET_COUNT)) {
      closeBatch(recordEndOffset);
    }
    // With deltas of 0, neither the record nor its batch is longer than in the source.
    boolean mayExceedLimit = BatchView.HEADER_SIZE_BYTES + recordBytes > BatchView.MAX_SIZE_BYTES;
    if (mayExceedLimit || offset - baseOffset >= MAX_OFFSET_COUNT) {
      closeBatches(offset);
    }
    compression = sourceCompression;
    appendTime = sourceAppendTime;
    leaderEpoch = source.getLeaderEpoch();
    builder.copyRecord(cursor, (int) (offset - baseOffset));
    recordEndOffset = offset + 1;
  }

  /** Copies a whole batch, which keeps its header. */
  public void copyBatch(BatchView source) {
    closeBatches(source.getBaseOffset());
    source.copyBytesTo(closedBatches);
    closedBytes += source.getSizeBytes();
    maxTimestamp = Math.max(maxTimestamp, source.getMaxTimestamp());
    leaderEpoch = source.getLeaderEpoch();
    baseOffset = source.getEndOffset();
  }

  /** Covers the offsets below {@code endOffset}, which must exceed that of every copied record. */
  public void closeBatches(long endOffset) {
    if (builder.getRecordCount() > 0) {
      closeBatch(recordEndOffset);
    }
    while (baseOffset < endOffset) {
      closeBatch(Math.min(endOffset, baseOffset + MAX_OFFSET_COUNT));
    }
  }

  /** Returns the size of the batches that {@link #takeBatches} would return. */
  public int getPendingBytes() {
    return closedBatches.readableBytes();
  }

  /** Returns the batches that were closed since the previous call, in a heap buffer. */
  public ByteBuf takeBatches() {
    ByteBuf batches = closedBatches;
    closedBatches = Unpooled.buffer();
    return batches;
  }

  /** Returns the size of all batches, with the records of an open one uncompressed. */
  public long getSizeBytes() {
    return closedBytes + builder.getSizeBytes() - BatchView.HEADER_SIZE_BYTES;
  }

  /** Returns the greatest timestamp of the closed batches, or -1. */
  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  private void closeBatch(long endOffset) {
    boolean isEmpty = builder.getRecordCount() == 0;
    builder.compressRecords(isEmpty ? Compression.NONE : compression, BatchView.MAX_SIZE_BYTES);
    view.wrapBuffer(
        builder.buildBatch(
            BatchView.NO_PRODUCER_ID, (short) -1, -1, (int) (endOffset - baseOffset)),
        0);
    view.assignOffset(baseOffset, leaderEpoch);
    if (appendTime != NO_APPEND_TIME && !isEmpty) {
      view.setAppendTime(appendTime);
    }
    view.copyBytesTo(closedBatches);
    closedBytes += view.getSizeBytes();
    maxTimestamp = Math.max(maxTimestamp, view.getMaxTimestamp());
    baseOffset = endOffset;
    builder = new BatchBuilder(openBatch.clear(), 0);
  }
}
