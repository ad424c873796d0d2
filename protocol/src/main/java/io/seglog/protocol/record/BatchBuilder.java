package io.seglog.protocol.record;

import static io.seglog.protocol.BatchView.HEADER_SIZE_BYTES;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one batch at the end of a buffer. */
public final class BatchBuilder {
  /** Upper bound of a record's length, attributes, timestamp delta and offset delta. */
  public static final int MAX_RECORD_PREFIX_BYTES = 5 + 1 + 10 + 5;

  private final ByteBuf buffer;
  private final int startIndex;
  private Compression compression = Compression.NONE;
  private int recordCount;
  private long baseTimestamp;
  private long maxTimestamp = Long.MIN_VALUE;

  /** Uses a heap buffer, which grows once the records exceed {@code expectedRecordBytes}. */
  public BatchBuilder(int expectedRecordBytes) {
    this(Unpooled.buffer(HEADER_SIZE_BYTES + expectedRecordBytes), expectedRecordBytes);
  }

  /** Starts the batch at the writer index of {@code destination}. */
  public BatchBuilder(ByteBuf destination, int expectedRecordBytes) {
    buffer = destination.ensureWritable(HEADER_SIZE_BYTES + expectedRecordBytes);
    startIndex = buffer.writerIndex();
    buffer.writerIndex(startIndex + HEADER_SIZE_BYTES);
  }

  /** Copies a record into the batch, which must not be compressed yet. */
  public void appendRecord(
      long timestamp, byte @Nullable [] key, byte @Nullable [] value, List<RecordHeader> headers) {
    appendRecord(timestamp, RecordContent.encodeContent(key, value, headers));
  }

  /** Like the other overload, for a result of {@link RecordContent#encodeContent}. */
  public void appendRecord(long timestamp, byte[] content) {
    writeRecordPrefix(timestamp, recordCount, content.length);
    buffer.writeBytes(content);
  }

  /** Copies the current record of {@code cursor}. Offset deltas must increase. */
  void copyRecord(RecordCursor cursor, int offsetDelta) {
    copyRecord(cursor, cursor.getCreateTimestamp(), offsetDelta);
  }

  /** Like the other overload, but replaces the record's timestamp. */
  void copyRecord(RecordCursor cursor, long timestamp, int offsetDelta) {
    writeRecordPrefix(timestamp, offsetDelta, cursor.getEncodedContentBytes());
    cursor.copyEncodedContent(buffer);
  }

  private void writeRecordPrefix(long timestamp, int offsetDelta, int contentBytes) {
    if (recordCount++ == 0) {
      baseTimestamp = timestamp;
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    long timestampDelta = timestamp - baseTimestamp;
    writeVarint(
        Byte.BYTES
            + CodedOutputStream.computeSInt64SizeNoTag(timestampDelta)
            + CodedOutputStream.computeSInt32SizeNoTag(offsetDelta)
            + (long) contentBytes);
    buffer.writeByte(0); // Record attributes are unused.
    writeVarint(timestampDelta);
    writeVarint(offsetDelta);
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the batch so far, header included. */
  public int getSizeBytes() {
    return buffer.writerIndex() - startIndex;
  }

  /** Compresses the records unless that saves nothing. Call it at most once. */
  public void compressRecords(Compression requestedCompression) {
    compressRecords(requestedCompression, 0);
  }

  /** Also compresses if that saves nothing, but the batch then has at most {@code maxBytes}. */
  void compressRecords(Compression requestedCompression, int maxBytes) {
    if (requestedCompression == Compression.NONE) {
      return;
    }
    int recordBytes = getSizeBytes() - HEADER_SIZE_BYTES;
    ByteBuf compressed =
        requestedCompression.compressBytes(
            buffer.slice(startIndex + HEADER_SIZE_BYTES, recordBytes));
    if (compressed.readableBytes() < recordBytes
        || HEADER_SIZE_BYTES + compressed.readableBytes() <= maxBytes) {
      buffer.writerIndex(startIndex + HEADER_SIZE_BYTES).writeBytes(compressed);
      compression = requestedCompression;
    }
  }

  /** Writes the header and the checksum, and returns the buffer. Another call rewrites them. */
  public ByteBuf buildBatch(long producerId, short producerEpoch, int baseSequence) {
    return buildBatch(producerId, producerEpoch, baseSequence, recordCount);
  }

  /** Like the other overload, for a batch that spans {@code offsetCount} offsets. */
  ByteBuf buildBatch(long producerId, short producerEpoch, int baseSequence, int offsetCount) {
    int sizeBytes = getSizeBytes();
    buffer
        .writerIndex(startIndex)
        .writeLong(0) // The leader assigns the base offset and the leader epoch.
        .writeInt(sizeBytes - BatchView.PREFIX_SIZE_BYTES)
        .writeInt(-1)
        .writeByte(BatchView.MAGIC)
        .writeInt(0)
        .writeShort(compression.getCode())
        .writeInt(offsetCount - 1)
        .writeLong(baseTimestamp)
        .writeLong(recordCount == 0 ? -1 : maxTimestamp)
        .writeLong(producerId)
        .writeShort(producerEpoch)
        .writeInt(baseSequence)
        .writeInt(recordCount)
        .writerIndex(startIndex + sizeBytes);
    var view = new BatchView();
    view.wrapBuffer(buffer, startIndex);
    view.updateChecksum();
    return buffer;
  }

  private void writeVarint(long value) {
    long bits = CodedOutputStream.encodeZigZag64(value);
    for (; (bits >>> 7) != 0; bits >>>= 7) {
      buffer.writeByte((int) bits | 0x80);
    }
    buffer.writeByte((int) bits);
  }
}
