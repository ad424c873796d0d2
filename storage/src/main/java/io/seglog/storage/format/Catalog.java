package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import java.util.List;

/**
 * A checkpoint: the inventory at the boundary between two log files, or the part of it that changed
 * since the previous checkpoint.
 */
public record Catalog(Header header, List<SegmentState> segments, List<FileState> files) {
  /**
   * The counters of a store.
   *
   * @param salt random value that is added to a file's number to form the tag in its frames, so
   *     that neither stale frames in a recycled file nor record contents can pass as frames
   * @param replayFileNumber recovery replays the log files with at least this number
   */
  public record Header(
      long salt, long replayFileNumber, long nextFrameSequence, long nextSegmentNumber) {
    static Header readFrom(ByteBuf buffer) {
      return new Header(buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readLong());
    }

    public void writeTo(ByteBuf buffer) {
      buffer.writeLong(salt).writeLong(replayFileNumber);
      buffer.writeLong(nextFrameSequence).writeLong(nextSegmentNumber);
    }
  }

  /** The state of one replica. {@code encodedSpans} is empty before version 3. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record SegmentState(
      long segmentNumber,
      SegmentId segmentId,
      long baseOffset,
      long endOffset,
      long sealedEndOffset,
      long sizeBytes,
      long maxTimestamp,
      boolean published,
      boolean damaged,
      byte[] encodedSpans) {
    /** The size without the spans. */
    static final int FIXED_BYTES = 74;

    /** Consumes all of {@code buffer}. */
    static SegmentState readFrom(ByteBuf buffer) {
      return new SegmentState(
          buffer.readLong(),
          new SegmentId(RangeId.readFrom(buffer), buffer.readInt()),
          buffer.readLong(),
          buffer.readLong(),
          buffer.readLong(),
          buffer.readLong(),
          buffer.readLong(),
          buffer.readBoolean(),
          buffer.readBoolean(),
          ByteBufUtil.getBytes(buffer.readSlice(buffer.readableBytes())));
    }

    public void writeTo(ByteBuf buffer) {
      buffer.writeLong(segmentNumber);
      segmentId.rangeId().writeTo(buffer);
      buffer.writeInt(segmentId.epoch());
      buffer.writeLong(baseOffset).writeLong(endOffset).writeLong(sealedEndOffset);
      buffer.writeLong(sizeBytes).writeLong(maxTimestamp);
      buffer.writeBoolean(published).writeBoolean(damaged).writeBytes(encodedSpans);
    }
  }

  /**
   * The space accounting of one data file, which saves a start from reading the file's index.
   *
   * @param tailChecksum that of its {@link FileTail}; entries of release 0.2 and earlier have none
   */
  public record FileState(
      long number,
      long firstLogNumber,
      int sizeBytes,
      int holeBytes,
      int liveExtentCount,
      int liveBytes,
      long uncountedDeletedBytes,
      boolean hasUnpunchedGarbage,
      boolean bulk,
      int tailChecksum) {
    /** The size with the tail checksum. */
    static final int SIZE_BYTES = 45;

    private static final int FLAGS_INDEX = 40;
    private static final int UNPUNCHED_GARBAGE_FLAG = 1;
    private static final int BULK_FLAG = 2;

    /** Consumes at most {@link #SIZE_BYTES} of {@code buffer}. */
    static FileState readFrom(ByteBuf buffer) {
      int flags = buffer.getByte(buffer.readerIndex() + FLAGS_INDEX);
      return new FileState(
          buffer.readLong(),
          buffer.readLong(),
          buffer.readInt(),
          buffer.readInt(),
          buffer.readInt(),
          buffer.readInt(),
          buffer.readLong(),
          (buffer.readByte() & UNPUNCHED_GARBAGE_FLAG) != 0,
          (flags & BULK_FLAG) != 0,
          buffer.isReadable() ? buffer.readInt() : FileTail.NO_CHECKSUM);
    }

    void writeTo(ByteBuf buffer) {
      buffer.writeLong(number).writeLong(firstLogNumber).writeInt(sizeBytes).writeInt(holeBytes);
      buffer.writeInt(liveExtentCount).writeInt(liveBytes);
      buffer.writeLong(uncountedDeletedBytes);
      buffer.writeByte((hasUnpunchedGarbage ? UNPUNCHED_GARBAGE_FLAG : 0) | (bulk ? BULK_FLAG : 0));
      buffer.writeInt(tailChecksum);
    }
  }
}
