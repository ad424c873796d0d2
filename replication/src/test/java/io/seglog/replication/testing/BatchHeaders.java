package io.seglog.replication.testing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;

/** Batches that have only the header fields that producer state reads. */
public final class BatchHeaders {
  private BatchHeaders() {}

  public static BatchView createBatch(
      long producerId, int epoch, int sequence, int recordCount, long baseOffset) {
    ByteBuf header = Unpooled.buffer().writeLong(baseOffset).writeZero(35);
    header.writeLong(producerId).writeShort(epoch).writeInt(sequence).writeInt(recordCount);
    var batch = new BatchView();
    batch.wrapBuffer(header, 0);
    return batch;
  }
}
