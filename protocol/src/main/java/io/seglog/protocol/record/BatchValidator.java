package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import org.jspecify.annotations.Nullable;

/** Checks a producer's batch, so that every stored batch can be read by every consumer. */
public final class BatchValidator {

  private final BatchView batch = new BatchView();
  private final RecordCursor cursor = new RecordCursor(/* isStrict= */ true);

  /**
   * Returns why the given bytes are not exactly one acceptable batch, or null if they are.
   *
   * <p>A wrong maximum timestamp is corrected in place, as a Kafka broker does: some Kafka clients
   * leave the field unset, and the search by time depends on it.
   */
  public @Nullable Failure validateBatch(ByteBuf buffer, int startIndex, int sizeBytes) {
    if (sizeBytes > BatchView.MAX_SIZE_BYTES) {
      return Failures.create(
          ErrorCode.BATCH_TOO_LARGE,
          "batch sizeBytes=%d exceeds %d".formatted(sizeBytes, BatchView.MAX_SIZE_BYTES));
    }
    batch.wrapBuffer(buffer, startIndex);
    try (cursor) {
      checkFraming(sizeBytes);
      if (batch.isControl()) {
        return Failures.create(ErrorCode.UNSUPPORTED, "only a broker may write a control batch");
      }
      checkHeaderFields();
      checkRecords();
      return null;
    } catch (MalformedDataException e) {
      return Failures.create(ErrorCode.INVALID_BATCH, String.valueOf(e.getMessage()));
    } catch (CodecUnavailableException e) {
      return Failures.create(ErrorCode.UNSUPPORTED, String.valueOf(e.getMessage()));
    } finally {
      // Each connection has a validator, which would otherwise keep its last request on the heap.
      batch.wrapBuffer(Unpooled.EMPTY_BUFFER, 0);
    }
  }

  /** Returns the bytes that all earlier calls have decompressed. */
  public long getTotalDecompressedBytes() {
    return cursor.getTotalDecompressedBytes();
  }

  private void checkFraming(int sizeBytes) {
    if (sizeBytes < BatchView.HEADER_SIZE_BYTES) {
      throw new MalformedDataException(
          "batch sizeBytes=%d is below %d".formatted(sizeBytes, BatchView.HEADER_SIZE_BYTES));
    }
    if (batch.getMagic() != BatchView.MAGIC) {
      throw new MalformedDataException(
          "batch has magic=%d; expected %d".formatted(batch.getMagic(), BatchView.MAGIC));
    }
    if (batch.getSizeBytes() != sizeBytes) {
      throw new MalformedDataException(
          "batch declares sizeBytes=%d; expected %d".formatted(batch.getSizeBytes(), sizeBytes));
    }
    if (!batch.hasValidChecksum()) {
      throw new MalformedDataException("batch does not match its CRC-32C checksum");
    }
  }

  private void checkHeaderFields() {
    if ((batch.getAttributes() & ~(Compression.ATTRIBUTE_MASK | BatchView.TRANSACTIONAL_FLAG))
        != 0) {
      throw new MalformedDataException(
          "batch attributes=0x%x has flags that only a broker may set"
              .formatted(batch.getAttributes()));
    }
    int recordCount = batch.getRecordCount();
    if (recordCount < 1 || batch.getLastOffsetDelta() != recordCount - 1) {
      throw new MalformedDataException(
          "batch recordCount=%d must be positive and one more than lastOffsetDelta=%d"
              .formatted(recordCount, batch.getLastOffsetDelta()));
    }
    if ((batch.getProducerId() != BatchView.NO_PRODUCER_ID || batch.isTransactional())
        && (batch.getProducerId() < 0
            || batch.getProducerEpoch() < 0
            || batch.getBaseSequence() < 0)) {
      throw new MalformedDataException(
          "producerId=%d, producerEpoch=%d and baseSequence=%d must not be negative"
              .formatted(batch.getProducerId(), batch.getProducerEpoch(), batch.getBaseSequence()));
    }
  }

  private void checkRecords() {
    long maxTimestamp = Long.MIN_VALUE;
    cursor.openBatch(batch);
    while (cursor.nextRecord()) {
      maxTimestamp = Math.max(maxTimestamp, cursor.getTimestamp());
    }
    if (maxTimestamp != batch.getMaxTimestamp()) {
      batch.setMaxTimestamp(maxTimestamp);
    }
  }
}
