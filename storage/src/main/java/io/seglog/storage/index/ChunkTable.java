package io.seglog.storage.index;

import java.nio.ByteBuffer;

/**
 * A cursor over the chunks of one extent, in offset order. It starts before the first.
 *
 * <pre>
 * entry: i32 file position | i32 payload size | i32 record count
 * </pre>
 */
public final class ChunkTable {
  static final int ENTRY_BYTES = 12;

  private final ByteBuffer entries;
  private final long segmentNumber;
  private int position;
  private int payloadBytes;
  private long baseOffset;
  private long endOffset;

  ChunkTable(Extent extent, ByteBuffer entries) {
    this.entries = entries;
    segmentNumber = extent.segmentNumber();
    endOffset = extent.baseOffset();
  }

  /** Moves to the next chunk, or returns false after the last. */
  public boolean advanceCursor() {
    if (!entries.hasRemaining()) {
      return false;
    }
    position = entries.getInt();
    payloadBytes = entries.getInt();
    baseOffset = endOffset;
    endOffset += entries.getInt();
    return true;
  }

  public long getSegmentNumber() {
    return segmentNumber;
  }

  public int getPosition() {
    return position;
  }

  public int getPayloadBytes() {
    return payloadBytes;
  }

  public long getBaseOffset() {
    return baseOffset;
  }

  public long getEndOffset() {
    return endOffset;
  }
}
