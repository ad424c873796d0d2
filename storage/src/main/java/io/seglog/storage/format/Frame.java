package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A parsed frame: the block-aligned unit that one write adds to a data file.
 *
 * @param endPosition the file position after the frame's padding
 */
public record Frame(Header header, List<Chunk> chunks, int endPosition) {
  /** Size of the checksum that precedes the batches of a chunk. */
  public static final int CHUNK_HEADER_BYTES = 4;

  /** Payload limit of a chunk with several batches. A read verifies whole chunks. */
  public static final int MAX_CHUNK_BYTES = 64 << 10;

  /**
   * From this mean size on, sorting chunks costs more than it saves their readers. A full default
   * batch of Kafka's Java producer reaches it. journal/bulk-appends.md has the measurements.
   */
  public static final int LARGE_CHUNK_BYTES = 12 << 10;

  /**
   * Replaces {@link #LARGE_CHUNK_BYTES} while space is low. A hole leaves one block per deleted
   * chunk, which only a copy of the whole file frees.
   */
  public static final int LOW_SPACE_LARGE_CHUNK_BYTES = 32 << 10;

  static final int MAGIC = 0x53474c44;
  static final int VERSION = 2;
  static final int HEADER_BYTES = 48;
  static final int CHECKSUM_INDEX = 4;
  static final int VERSION_INDEX = 8;
  static final int CHUNK_ENTRY_BYTES = 16;
  private static final int FILE_TAG_INDEX = 12;
  private static final int SEQUENCE_INDEX = 20;
  private static final int COUNTS_INDEX = 28;

  /**
   * The position of a frame in the log, and its events.
   *
   * @param repeatedEvents a copy of the events of all earlier frames from {@code
   *     firstRepeatedSequence}, which survives the loss of those frames
   */
  public record Header(
      long sequence,
      long firstRepeatedSequence,
      List<SegmentEvent> repeatedEvents,
      List<SegmentEvent> events) {
    public int getEventCount() {
      return repeatedEvents.size() + events.size();
    }
  }

  /**
   * Consecutive batches of one segment. If it is not {@code intact}, then {@code baseOffset} and
   * {@code maxTimestamp} are unknown.
   */
  public record Chunk(
      long segmentNumber,
      int position,
      int payloadBytes,
      int recordCount,
      boolean intact,
      long baseOffset,
      long maxTimestamp) {}

  /** Returns the frames of a file that have an intact header, skipping all other blocks. */
  public static List<Frame> parseFrames(ByteBuffer contents, long fileTag) {
    ByteBuf buffer = Unpooled.wrappedBuffer(contents);
    var checksums = new Checksums(contents);
    List<Frame> frames = new ArrayList<>();
    int position = 0;
    while (position <= contents.limit() - HEADER_BYTES) {
      if (hasValidHeader(buffer, checksums, position, fileTag)) {
        frames.add(parseFrame(buffer, checksums, position));
        position = frames.getLast().endPosition;
      } else {
        position += Disk.BLOCK_SIZE_BYTES;
      }
    }
    return frames;
  }

  /** Returns the size of a frame, padding included. */
  public static int computeSizeBytes(int eventCount, int chunkCount, int payloadBytes) {
    return alignToBlock(
        Math.toIntExact(
            computeHeaderBytes(eventCount, chunkCount)
                + (long) chunkCount * CHUNK_HEADER_BYTES
                + payloadBytes));
  }

  /** Returns whether several batches with these totals may form one chunk. */
  public static boolean fitsInChunk(int payloadBytes, long recordCount) {
    return payloadBytes <= MAX_CHUNK_BYTES && recordCount <= Integer.MAX_VALUE;
  }

  /** Rounds {@code position} up to a multiple of the block size. */
  public static int alignToBlock(int position) {
    return (position + Disk.BLOCK_SIZE_BYTES - 1) & -Disk.BLOCK_SIZE_BYTES;
  }

  public boolean isIntact() {
    return chunks.stream().allMatch(Chunk::intact);
  }

  public static long computeHeaderBytes(long eventCount, long chunkCount) {
    return HEADER_BYTES + eventCount * SegmentEvent.SIZE_BYTES + chunkCount * CHUNK_ENTRY_BYTES;
  }

  /** Version 1 has no first repeated sequence, and one more byte in each chunk entry. */
  private static long computeHeaderBytes(int version, long eventCount, long chunkCount) {
    return computeHeaderBytes(eventCount, chunkCount)
        + (version == 1 ? chunkCount - Long.BYTES : 0);
  }

  private static boolean hasValidHeader(
      ByteBuf buffer, Checksums checksums, int position, long fileTag) {
    int version = buffer.getInt(position + VERSION_INDEX);
    if (buffer.getInt(position) != MAGIC
        || (version != 1 && version != VERSION)
        || buffer.getLong(position + FILE_TAG_INDEX) != fileTag) {
      return false;
    }
    buffer.readerIndex(position + COUNTS_INDEX);
    long eventCount = buffer.readUnsignedInt() + buffer.readUnsignedInt();
    long headerBytes = computeHeaderBytes(version, eventCount, buffer.readUnsignedInt());
    return headerBytes <= buffer.writerIndex() - position
        && buffer.getInt(position + CHECKSUM_INDEX)
            == checksums.computeChecksum(
                position + VERSION_INDEX, (int) headerBytes - VERSION_INDEX);
  }

  private static Frame parseFrame(ByteBuf buffer, Checksums checksums, int framePosition) {
    int version = buffer.getInt(framePosition + VERSION_INDEX);
    long sequence = buffer.readerIndex(framePosition + SEQUENCE_INDEX).readLong();
    int repeatedEventCount = buffer.readInt();
    int eventCount = buffer.readInt();
    int chunkCount = buffer.readInt();
    long firstRepeatedSequence = version == 1 ? sequence - 1 : buffer.readLong();
    var header =
        new Header(
            sequence,
            firstRepeatedSequence,
            readEvents(buffer, repeatedEventCount),
            readEvents(buffer, eventCount));
    List<Chunk> chunks = new ArrayList<>(chunkCount);
    var batch = new BatchView();
    int position =
        framePosition + (int) computeHeaderBytes(version, header.getEventCount(), chunkCount);
    for (int i = 0; i < chunkCount; i++) {
      chunks.add(readChunk(buffer, checksums, batch, position));
      buffer.skipBytes(version == 1 ? 1 : 0);
      position += CHUNK_HEADER_BYTES + chunks.getLast().payloadBytes;
    }
    return new Frame(header, chunks, alignToBlock(position));
  }

  private static List<SegmentEvent> readEvents(ByteBuf buffer, int eventCount) {
    List<SegmentEvent> events = new ArrayList<>(eventCount);
    for (int i = 0; i < eventCount; i++) {
      events.add(SegmentEvent.readFrom(buffer));
    }
    return events;
  }

  private static Chunk readChunk(
      ByteBuf buffer, Checksums checksums, BatchView batch, int position) {
    long segmentNumber = buffer.readLong();
    int payloadBytes = buffer.readInt();
    int recordCount = buffer.readInt();

    int payloadIndex = position + CHUNK_HEADER_BYTES;
    long endIndex = (long) payloadIndex + payloadBytes;
    if (payloadBytes < BatchView.HEADER_SIZE_BYTES
        || endIndex > Integer.MAX_VALUE - Disk.BLOCK_SIZE_BYTES) {
      throw new MalformedDataException(
          "chunk at position=%d has invalid payloadBytes=%d".formatted(position, payloadBytes));
    }
    boolean intact =
        endIndex <= buffer.writerIndex()
            && checksums.isChunkValid(position, payloadBytes, segmentNumber);
    batch.wrapBuffer(buffer, payloadIndex);
    long baseOffset = intact ? batch.getBaseOffset() : -1;
    long maxTimestamp = intact ? findMaxTimestamp(batch, (int) endIndex) : -1;
    return new Chunk(
        segmentNumber, position, payloadBytes, recordCount, intact, baseOffset, maxTimestamp);
  }

  private static long findMaxTimestamp(BatchView batch, int endIndex) {
    long maxTimestamp = -1;
    while (batch.getStartIndex() < endIndex) {
      int remainingBytes = endIndex - batch.getStartIndex();
      if (remainingBytes < BatchView.HEADER_SIZE_BYTES
          || batch.getSizeBytes() < BatchView.HEADER_SIZE_BYTES
          || batch.getSizeBytes() > remainingBytes) {
        throw new MalformedDataException(
            "batch at position=%d does not fit in its chunk".formatted(batch.getStartIndex()));
      }
      maxTimestamp = Math.max(maxTimestamp, batch.getMaxTimestamp());
      batch.wrapBuffer(batch.getBuffer(), batch.getStartIndex() + batch.getSizeBytes());
    }
    return maxTimestamp;
  }
}
