package io.seglog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.replication.producer.ProducerTable;

/**
 * A version 1 batch in the form of version 2, in which the producer id and epoch encode its
 * transaction. Its sequence still continues that of the producer's earlier transactions.
 *
 * @param stored a copy of the batch, because a retry within the broker needs the original
 * @param sequenceHeader its header with the identity that the producer's last batch is stored under
 */
record NumberedBatch(BatchView stored, BatchView sequenceHeader) implements AutoCloseable {
  static NumberedBatch copyBatch(
      BatchView batch, long number, ProducerTable producers, ByteBufAllocator allocator) {
    ByteBuf bytes = allocator.buffer(batch.getSizeBytes());
    batch.copyBytesTo(bytes);
    var stored = new BatchView();
    stored.wrapBuffer(bytes, 0);
    stored.setProducer(
        TransactionNumbers.computeProducerId(
            TransactionNumbers.getHash(batch.getProducerId()), number),
        TransactionNumbers.computeEpoch(number));
    stored.updateChecksum();
    return new NumberedBatch(stored, createSequenceHeader(batch, stored, producers));
  }

  @Override
  public void close() {
    stored.getBuffer().release();
  }

  /** All identities from that of {@code batch} up to that of {@code stored} are the producer's. */
  private static BatchView createSequenceHeader(
      BatchView batch, BatchView stored, ProducerTable producers) {
    var header = new BatchView();
    header.wrapBuffer(
        Unpooled.buffer(BatchView.HEADER_SIZE_BYTES)
            .writeBytes(batch.getBuffer(), batch.getStartIndex(), BatchView.HEADER_SIZE_BYTES),
        0);
    long producerId = stored.getProducerId();
    while (producerId > batch.getProducerId() && !producers.hasProducer(producerId)) {
      producerId--;
    }
    int minEpoch = producerId == batch.getProducerId() ? batch.getProducerEpoch() : 0;
    int maxEpoch =
        producerId == stored.getProducerId() ? stored.getProducerEpoch() : Short.MAX_VALUE;
    header.setProducer(
        producerId, (short) Math.clamp(producers.findEpoch(producerId), minEpoch, maxEpoch));
    return header;
  }
}
