package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/** Encodes one {@link Frame} at index 0 of a buffer. The caller copies the chunks' payloads. */
public final class FrameEncoder {
  private final ByteBuffer buffer;
  private final ByteBuf header;
  private final Checksums checksums;
  private int chunkIndex;

  public FrameEncoder(ByteBuffer buffer, long fileTag, Frame.Header fields, int chunkCount) {
    this.buffer = buffer;
    checksums = new Checksums(buffer);
    header = Unpooled.wrappedBuffer(buffer).clear();
    header.writeInt(Frame.MAGIC).writeInt(0).writeInt(Frame.VERSION);
    header.writeLong(fileTag).writeLong(fields.sequence());
    header.writeInt(fields.repeatedEvents().size()).writeInt(fields.events().size());
    header.writeInt(chunkCount).writeLong(fields.firstRepeatedSequence());
    fields.repeatedEvents().forEach(event -> event.writeTo(header));
    fields.events().forEach(event -> event.writeTo(header));
    chunkIndex = Math.toIntExact(Frame.computeHeaderBytes(fields.getEventCount(), chunkCount));
  }

  /** Returns the index at which the payload of the next chunk belongs. */
  public int getPayloadIndex() {
    return chunkIndex + Frame.CHUNK_HEADER_BYTES;
  }

  /** Completes the next chunk, whose payload is already in the buffer. */
  public void finishChunk(long segmentNumber, int payloadBytes, int recordCount) {
    header.writeLong(segmentNumber).writeInt(payloadBytes).writeInt(recordCount);
    buffer.putInt(
        chunkIndex, checksums.computeChunkChecksum(chunkIndex, payloadBytes, segmentNumber));
    chunkIndex += Frame.CHUNK_HEADER_BYTES + payloadBytes;
  }

  /** Returns the padded frame, after all its chunks were finished. */
  public ByteBuffer finishFrame() {
    int checkedBytes = header.writerIndex() - Frame.VERSION_INDEX;
    header.setInt(
        Frame.CHECKSUM_INDEX, checksums.computeChecksum(Frame.VERSION_INDEX, checkedBytes));
    int sizeBytes = Frame.alignToBlock(chunkIndex);
    header.setZero(chunkIndex, sizeBytes - chunkIndex);
    return buffer.slice(0, sizeBytes);
  }
}
