package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.runtime.disk.Disk;
import java.nio.ByteBuffer;

/** Encodes one {@link Frame} at index 0 of a buffer. The caller copies the chunks' payloads. */
public final class FrameEncoder {
  private static final byte[] PADDING = new byte[Disk.BLOCK_SIZE_BYTES];

  private final ByteBuffer buffer;
  private final Checksums checksums;
  private int entryIndex;
  private int chunkIndex;

  public FrameEncoder(ByteBuffer buffer, long fileTag, Frame.Header fields, int chunkCount) {
    this.buffer = buffer;
    checksums = new Checksums(buffer);
    ByteBuf header = Unpooled.wrappedBuffer(buffer).clear();
    header.writeInt(Frame.MAGIC).writeInt(0).writeInt(Frame.VERSION);
    header.writeLong(fileTag).writeLong(fields.sequence());
    header.writeInt(fields.repeatedEvents().size()).writeInt(fields.events().size());
    header.writeInt(chunkCount).writeLong(fields.firstRepeatedSequence());
    fields.repeatedEvents().forEach(event -> event.writeTo(header));
    fields.events().forEach(event -> event.writeTo(header));
    entryIndex = header.writerIndex();
    chunkIndex = Math.toIntExact(Frame.computeHeaderBytes(fields.getEventCount(), chunkCount));
  }

  /** Returns the index at which the payload of the next chunk belongs. */
  public int getPayloadIndex() {
    return chunkIndex + Frame.CHUNK_HEADER_BYTES;
  }

  /** Completes the next chunk, whose payload is already in the buffer. */
  public void finishChunk(long segmentNumber, int payloadBytes, int recordCount) {
    buffer.putLong(entryIndex, segmentNumber);
    buffer.putLong(entryIndex + Long.BYTES, ((long) payloadBytes << Integer.SIZE) | recordCount);
    entryIndex += Frame.CHUNK_ENTRY_BYTES;
    buffer.putInt(
        chunkIndex, checksums.computeChunkChecksum(chunkIndex, payloadBytes, segmentNumber));
    chunkIndex += Frame.CHUNK_HEADER_BYTES + payloadBytes;
  }

  /** Returns the padded frame, after all its chunks were finished. */
  public ByteBuffer finishFrame() {
    int checkedBytes = entryIndex - Frame.VERSION_INDEX;
    buffer.putInt(
        Frame.CHECKSUM_INDEX, checksums.computeChecksum(Frame.VERSION_INDEX, checkedBytes));
    int sizeBytes = Frame.alignToBlock(chunkIndex);
    buffer.put(chunkIndex, PADDING, 0, sizeBytes - chunkIndex);
    return buffer.slice(0, sizeBytes);
  }
}
