package io.seglog.storage.index;

import io.seglog.storage.format.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The index of a data file that is being written. Readers may use it while one thread adds. */
public final class IndexBuilder implements FileIndex {
  private static final int FIELD_COUNT = 4;
  private static final int CHUNKS_PER_BLOCK = 256;

  private static final class OpenExtent {
    final long segmentNumber;
    final long baseOffset;
    final @Nullable OpenExtent previous;
    long maxTimestamp = -1;
    int recordCount;
    int sizeBytes;
    int chunkCount;
    int lastChunkIndex;

    OpenExtent(long segmentNumber, long baseOffset, @Nullable OpenExtent previous) {
      this.segmentNumber = segmentNumber;
      this.baseOffset = baseOffset;
      this.previous = previous;
    }

    boolean canAppend(Frame.Chunk chunk) {
      return baseOffset + recordCount == chunk.baseOffset()
          && chunkCount < Extent.MAX_CHUNK_COUNT
          && chunk.payloadBytes() <= Extent.MAX_SIZE_BYTES - sizeBytes
          && chunk.recordCount() <= Integer.MAX_VALUE - recordCount;
    }

    Extent toExtent() {
      return new Extent(
          segmentNumber,
          baseOffset,
          maxTimestamp,
          recordCount,
          sizeBytes,
          chunkCount,
          lastChunkIndex);
    }
  }

  private final Map<Long, OpenExtent> lastExtents = new HashMap<>();

  /** Chunks in file order. Each links to the previous chunk of its extent. */
  private final List<int[]> blocks = new ArrayList<>();

  private int chunkCount;

  /** Adds an intact chunk, which follows the earlier chunks of its segment. */
  public synchronized void addChunk(Frame.Chunk chunk) {
    OpenExtent extent = lastExtents.get(chunk.segmentNumber());
    if (extent == null || !extent.canAppend(chunk)) {
      extent = new OpenExtent(chunk.segmentNumber(), chunk.baseOffset(), extent);
      lastExtents.put(chunk.segmentNumber(), extent);
    }
    int index = chunkCount % CHUNKS_PER_BLOCK * FIELD_COUNT;
    if (index == 0) {
      blocks.add(new int[CHUNKS_PER_BLOCK * FIELD_COUNT]);
    }
    int[] block = blocks.getLast();
    block[index] = chunk.position();
    block[index + 1] = chunk.payloadBytes();
    block[index + 2] = chunk.recordCount();
    block[index + 3] = extent.lastChunkIndex;
    extent.lastChunkIndex = chunkCount++;
    extent.chunkCount++;
    extent.recordCount += chunk.recordCount();
    extent.sizeBytes += chunk.payloadBytes();
    extent.maxTimestamp = Math.max(extent.maxTimestamp, chunk.maxTimestamp());
  }

  /** Returns all extents in {@link Extent#ORDER}. */
  public synchronized List<Extent> listExtents() {
    return collectExtents(lastExtents.values());
  }

  @Override
  public synchronized List<Extent> findExtents(long segmentNumber) {
    OpenExtent lastExtent = lastExtents.get(segmentNumber);
    return lastExtent == null ? List.of() : collectExtents(List.of(lastExtent));
  }

  @Override
  public ChunkTable readTable(Extent extent) {
    ByteBuffer table = ByteBuffer.allocate(extent.chunkCount() * ChunkTable.ENTRY_BYTES);
    writeTable(extent, table, 0);
    return new ChunkTable(extent, table);
  }

  synchronized void writeTable(Extent extent, ByteBuffer destination, int tableIndex) {
    int chunkIndex = extent.tablePosition();
    for (int entryNumber = extent.chunkCount() - 1; entryNumber >= 0; entryNumber--) {
      int[] block = blocks.get(chunkIndex / CHUNKS_PER_BLOCK);
      int index = chunkIndex % CHUNKS_PER_BLOCK * FIELD_COUNT;
      int entryIndex = tableIndex + entryNumber * ChunkTable.ENTRY_BYTES;
      for (int field = 0; field < FIELD_COUNT - 1; field++) {
        destination.putInt(entryIndex + field * Integer.BYTES, block[index + field]);
      }
      chunkIndex = block[index + FIELD_COUNT - 1];
    }
  }

  private static List<Extent> collectExtents(Collection<OpenExtent> chainEnds) {
    List<Extent> extents = new ArrayList<>();
    for (OpenExtent chainEnd : chainEnds) {
      for (OpenExtent extent = chainEnd; extent != null; extent = extent.previous) {
        extents.add(extent.toExtent());
      }
    }
    extents.sort(Extent.ORDER);
    return extents;
  }
}
