package io.seglog.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The locations of the chunks of one extent, in offset order.
 *
 * <pre>
 * entry: i32 file position | i32 payload size | i32 record count
 * </pre>
 */
final class ChunkTable {
  static final int ENTRY_BYTES = 12;

  /** One chunk of {@code extent}. */
  record Location(Extent extent, int position, int payloadBytes, long baseOffset, int recordCount) {
    long getEndOffset() {
      return baseOffset + recordCount;
    }
  }

  private ChunkTable() {}

  static void putEntry(
      ByteBuffer table, int entryIndex, int position, int payloadBytes, int recordCount) {
    table
        .position(entryIndex * ENTRY_BYTES)
        .putInt(position)
        .putInt(payloadBytes)
        .putInt(recordCount);
  }

  static List<Location> parseTable(Extent extent, ByteBuffer table) {
    List<Location> locations = new ArrayList<>(extent.chunkCount);
    long offset = extent.baseOffset;
    table.rewind();
    for (int i = 0; i < extent.chunkCount; i++) {
      locations.add(new Location(extent, table.getInt(), table.getInt(), offset, table.getInt()));
      offset = locations.getLast().getEndOffset();
    }
    return locations;
  }
}
