package io.seglog.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.network.SharedBuffer;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** The batches of a fetched partition, which {@link ResponseWriter} does not copy. */
public record ReferencedRecords(ByteBuf batches) implements BaseRecords {
  /** Returns the records field of a response, which is valid while {@code batches} is. */
  public static BaseRecords wrapBatches(ByteBuf batches) {
    if (SharedBuffer.isReferenceable(batches)) {
      return new ReferencedRecords(batches);
    }
    return batches.isReadable()
        ? MemoryRecords.readableRecords(batches.nioBuffer().slice())
        : MemoryRecords.EMPTY;
  }

  @Override
  public int sizeInBytes() {
    return batches.readableBytes();
  }

  @Override
  public RecordsSend<? extends BaseRecords> toSend() {
    throw new UnsupportedOperationException("only ResponseWriter encodes ReferencedRecords");
  }
}
