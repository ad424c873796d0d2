package io.seglog.protocol.record;

import static io.seglog.protocol.BatchView.HEADER_SIZE_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds one batch in a heap buffer, which needs no release. */
public final class BatchBuilder {
  /** Upper bound of a record's length, attributes, timestamp delta and offset delta. */
  public static final int MAX_RECORD_PREFIX_BYTES = 5 + 1 + 10 + 5;

  private ByteBuf buffer;
  private Compression compression = Compression.NONE;
  private int recordCount;
  private long baseTimestamp;
  private long maxTimestamp = Long.MIN_VALUE;

  /** Creates a builder whose buffer grows once the records exceed {@code expectedRecordBytes}. */
  public BatchBuilder(int expectedRecordBytes) {
    buffer = allocateBuffer(expectedRecordBytes);
  }

  /** Returns the encoded size of a record, without the fields of its prefix. */
  public static long computeContentBytes(
      byte @Nullable [] key, byte @Nullable [] value, List<RecordHeader> headers) {
    long sizeBytes =
        computeFieldBytes(key) + computeFieldBytes(value) + computeVarintBytes(headers.size());
    for (RecordHeader header : headers) {
      long keyBytes = ByteBufUtil.utf8Bytes(header.key());
      sizeBytes += computeVarintBytes(keyBytes) + keyBytes + computeFieldBytes(header.value());
    }
    return sizeBytes;
  }

  /** Copies a record into the batch, which must not be compressed yet. */
  public void appendRecord(
      long timestamp, byte @Nullable [] key, byte @Nullable [] value, List<RecordHeader> headers) {
    if (recordCount == 0) {
      baseTimestamp = timestamp;
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    long timestampDelta = timestamp - baseTimestamp;
    writeVarint(
        Byte.BYTES
            + computeVarintBytes(timestampDelta)
            + computeVarintBytes(recordCount)
            + computeContentBytes(key, value, headers));
    buffer.writeByte(0); // Record attributes are unused.
    writeVarint(timestampDelta);
    writeVarint(recordCount++);
    writeField(key);
    writeField(value);
    writeVarint(headers.size());
    for (RecordHeader header : headers) {
      writeVarint(ByteBufUtil.utf8Bytes(header.key()));
      ByteBufUtil.writeUtf8(buffer, header.key());
      writeField(header.value());
    }
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the batch so far, header included. */
  public int getSizeBytes() {
    return buffer.writerIndex();
  }

  /** Compresses the records unless that saves nothing. Call it at most once. */
  public void compressRecords(Compression requestedCompression) {
    if (requestedCompression == Compression.NONE) {
      return;
    }
    int recordBytes = getSizeBytes() - HEADER_SIZE_BYTES;
    ByteBuf compressed = allocateBuffer(recordBytes / 2);
    try (OutputStream output =
        requestedCompression.openCompressor(new ByteBufOutputStream(compressed))) {
      buffer.getBytes(HEADER_SIZE_BYTES, output, recordBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (compressed.writerIndex() < getSizeBytes()) {
      buffer = compressed;
      compression = requestedCompression;
    }
  }

  /**
   * Writes the header and the checksum, and returns the batch. Another call rewrites them in the
   * same buffer.
   */
  public ByteBuf buildBatch(long producerId, short producerEpoch, int baseSequence) {
    int sizeBytes = getSizeBytes();
    buffer
        .clear()
        .writeLong(0) // The leader assigns the base offset and the leader epoch.
        .writeInt(sizeBytes - BatchView.PREFIX_SIZE_BYTES)
        .writeInt(-1)
        .writeByte(BatchView.MAGIC)
        .writeInt(0)
        .writeShort(compression.getCode())
        .writeInt(recordCount - 1)
        .writeLong(baseTimestamp)
        .writeLong(maxTimestamp)
        .writeLong(producerId)
        .writeShort(producerEpoch)
        .writeInt(baseSequence)
        .writeInt(recordCount)
        .writerIndex(sizeBytes);
    var view = new BatchView();
    view.wrapBuffer(buffer, 0);
    view.updateChecksum();
    return buffer;
  }

  private static ByteBuf allocateBuffer(int recordBytes) {
    return Unpooled.buffer(HEADER_SIZE_BYTES + recordBytes).writerIndex(HEADER_SIZE_BYTES);
  }

  private static long computeFieldBytes(byte @Nullable [] field) {
    return field == null ? 1 : computeVarintBytes(field.length) + field.length;
  }

  private static long computeVarintBytes(long value) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(encodeZigZag(value) | 1);
    return Math.ceilDiv(bitCount, 7);
  }

  private static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private void writeField(byte @Nullable [] field) {
    writeVarint(field == null ? -1 : field.length);
    if (field != null) {
      buffer.writeBytes(field);
    }
  }

  private void writeVarint(long value) {
    long bits = encodeZigZag(value);
    for (; (bits >>> 7) != 0; bits >>>= 7) {
      buffer.writeByte((int) bits | 0x80);
    }
    buffer.writeByte((int) bits);
  }
}
