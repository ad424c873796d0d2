package io.seglog.storage.index;

import java.nio.ByteBuffer;
import java.util.Comparator;

/**
 * Consecutive chunks of one segment in one data file.
 *
 * @param tablePosition locates the {@link ChunkTable} in the index that returned this extent
 */
public record Extent(
    long segmentNumber,
    long baseOffset,
    long maxTimestamp,
    int recordCount,
    int sizeBytes,
    int chunkCount,
    int tablePosition) {
  /** Size limit of an extent with several chunks. */
  public static final int MAX_SIZE_BYTES = 4 << 20;

  /** The order of an index. */
  public static final Comparator<Extent> ORDER =
      Comparator.comparingLong(Extent::segmentNumber).thenComparingLong(Extent::baseOffset);

  static final int MAX_CHUNK_COUNT = 1024;
  static final int ENTRY_BYTES = 40;

  static Extent readFrom(ByteBuffer buffer) {
    return new Extent(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getInt());
  }

  void writeTo(ByteBuffer buffer, int newTablePosition) {
    buffer.putLong(segmentNumber).putLong(baseOffset).putLong(maxTimestamp);
    buffer.putInt(recordCount).putInt(sizeBytes).putInt(chunkCount).putInt(newTablePosition);
  }

  public long getEndOffset() {
    return baseOffset + recordCount;
  }
}
