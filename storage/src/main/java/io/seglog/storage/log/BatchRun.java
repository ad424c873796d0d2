package io.seglog.storage.log;

import io.seglog.protocol.BatchView;

/** Reusable description of consecutive batches of one segment in a {@link BatchSource}. */
public final class BatchRun {
  public long address;
  public long baseOffset;
  public long endOffset;

  /** No batch has a greater timestamp. */
  public long maxTimestamp;

  public int sizeBytes;

  /** Describes the single {@code batch}, which the source holds at {@code batchAddress}. */
  public void describeBatch(BatchView batch, long batchAddress) {
    address = batchAddress;
    baseOffset = batch.getBaseOffset();
    endOffset = baseOffset + batch.getOffsetCount();
    maxTimestamp = batch.getMaxTimestamp();
    sizeBytes = batch.getSizeBytes();
  }
}
