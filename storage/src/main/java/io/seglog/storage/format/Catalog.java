package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.runtime.MirroredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A checkpoint: the inventory at the boundary between two log files. It is stored twice, because
 * nothing else can rebuild it.
 *
 * @param salt random value that is added to a file's number to form the tag in its frames, so that
 *     neither stale frames in a recycled file nor record contents can pass as frames
 * @param replayFileNumber recovery replays the log files with at least this number
 */
public record Catalog(
    long salt,
    long replayFileNumber,
    long nextFrameSequence,
    long nextSegmentNumber,
    List<SegmentState> segments) {
  public static final int ENTRY_BYTES = 74;
  static final int HEADER_BYTES = 32;
  private static final int VERSION = 2;
  private static final int OLDEST_VERSION = 1;

  /** The state of one replica, without the locations of its batches. */
  public record SegmentState(
      long segmentNumber,
      SegmentId segmentId,
      long baseOffset,
      long endOffset,
      long sealedEndOffset,
      long sizeBytes,
      long maxTimestamp,
      boolean published,
      boolean damaged) {
    void writeTo(ByteBuf buffer) {
      buffer.writeLong(segmentNumber);
      segmentId.rangeId().writeTo(buffer);
      buffer.writeInt(segmentId.epoch());
      buffer.writeLong(baseOffset).writeLong(endOffset).writeLong(sealedEndOffset);
      buffer.writeLong(sizeBytes).writeLong(maxTimestamp);
      buffer.writeBoolean(published).writeBoolean(damaged);
    }
  }

  /**
   * Returns the first intact copy, or nothing if no copy exists.
   *
   * @throws MalformedDataException if every existing copy is damaged
   */
  public static Optional<Catalog> readFrom(StoreDirectory directory) throws IOException {
    return getFile(directory)
        .readContents(OLDEST_VERSION)
        .map(contents -> parsePayload(contents.payload()));
  }

  public static Catalog parsePayload(byte[] payload) {
    if (payload.length % ENTRY_BYTES != HEADER_BYTES) {
      throw new MalformedDataException("catalog has invalid sizeBytes=" + payload.length);
    }
    ByteBuf buffer = Unpooled.wrappedBuffer(payload).skipBytes(HEADER_BYTES);
    List<SegmentState> segments = new ArrayList<>();
    while (buffer.isReadable()) {
      segments.add(
          new SegmentState(
              buffer.readLong(),
              new SegmentId(RangeId.readFrom(buffer), buffer.readInt()),
              buffer.readLong(),
              buffer.readLong(),
              buffer.readLong(),
              buffer.readLong(),
              buffer.readLong(),
              buffer.readBoolean(),
              buffer.readBoolean()));
    }
    buffer.readerIndex(0);
    return new Catalog(
        buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readLong(), segments);
  }

  void writeHeader(ByteBuf buffer) {
    buffer.writeLong(salt).writeLong(replayFileNumber);
    buffer.writeLong(nextFrameSequence).writeLong(nextSegmentNumber);
  }

  static void writePayload(StoreDirectory directory, byte[] payload) throws IOException {
    getFile(directory).writePayload(payload);
  }

  static MirroredFile getFile(StoreDirectory directory) {
    return new MirroredFile(directory.disk(), directory.path() + "/catalog", VERSION);
  }
}
