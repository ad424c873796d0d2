package io.seglog.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The chunks of a data file that has no index file yet, in file order. Each links to the previous
 * chunk of its extent, so adding one touches only the end of the list.
 */
final class ChunkList {
  private static final int FIELD_COUNT = 4;
  private static final int CHUNKS_PER_BLOCK = 256;

  private final List<int[]> blocks = new ArrayList<>();
  private int chunkCount;

  void addChunk(Extent extent, int position, int payloadBytes, int recordCount) {
    int index = chunkCount % CHUNKS_PER_BLOCK * FIELD_COUNT;
    if (index == 0) {
      blocks.add(new int[CHUNKS_PER_BLOCK * FIELD_COUNT]);
    }
    int[] block = blocks.getLast();
    block[index] = position;
    block[index + 1] = payloadBytes;
    block[index + 2] = recordCount;
    block[index + 3] = extent.lastChunkIndex;
    extent.lastChunkIndex = chunkCount++;
  }

  /** Writes the {@link ChunkTable} of {@code extent} at index 0 of {@code table}. */
  void writeTable(Extent extent, ByteBuffer table) {
    int chunkIndex = extent.lastChunkIndex;
    for (int entryIndex = extent.chunkCount - 1; entryIndex >= 0; entryIndex--) {
      int[] block = blocks.get(chunkIndex / CHUNKS_PER_BLOCK);
      int index = chunkIndex % CHUNKS_PER_BLOCK * FIELD_COUNT;
      ChunkTable.putEntry(table, entryIndex, block[index], block[index + 1], block[index + 2]);
      chunkIndex = block[index + 3];
    }
  }
}
