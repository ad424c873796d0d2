package io.seglog.storage.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.seglog.storage.format.Frame;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The index of a data file that is being written. Thread-safe.
 *
 * <p>Adding a chunk only appends to pooled memory, which costs a group commit no cache misses and
 * the garbage collector nothing. The chunks are linked into extents when the index is next used.
 */
public final class IndexBuilder implements FileIndex, AutoCloseable {
  /** Size of an entry of {@link #writeCacheTables}: i64 address, i32 size, i32 record count. */
  public static final int CACHE_ENTRY_BYTES = 16;

  // An entry starts with the fields of a ChunkTable entry.
  private static final int PAYLOAD_SIZE_INDEX = 4;
  private static final int RECORD_COUNT_INDEX = 8;
  private static final int PREVIOUS_CHUNK_INDEX = 12;
  private static final int SEGMENT_NUMBER_INDEX = 16;
  private static final int BASE_OFFSET_INDEX = 24;
  private static final int TIMESTAMP_INDEX = 32;
  private static final int CACHE_ADDRESS_INDEX = 40;
  private static final int ENTRY_BYTES = 48;

  // Linking replaces the timestamp with the chunk's extent, and its index in that extent.
  private static final int EXTENT_NUMBER_INDEX = 32;
  private static final int ENTRY_NUMBER_INDEX = 36;

  private static final int CHUNKS_PER_BLOCK = 512;

  private static final class OpenExtent {
    final int number;
    final long segmentNumber;
    final long baseOffset;
    final @Nullable OpenExtent previous;
    long maxTimestamp = -1;
    int recordCount;
    int sizeBytes;
    int chunkCount;
    int lastChunkIndex;

    OpenExtent(int number, long segmentNumber, long baseOffset, @Nullable OpenExtent previous) {
      this.number = number;
      this.segmentNumber = segmentNumber;
      this.baseOffset = baseOffset;
      this.previous = previous;
    }

    boolean canAppend(long chunkBaseOffset, int payloadBytes, int chunkRecordCount) {
      return baseOffset + recordCount == chunkBaseOffset
          && chunkCount < Extent.MAX_CHUNK_COUNT
          && payloadBytes <= Extent.MAX_SIZE_BYTES - sizeBytes
          && chunkRecordCount <= Integer.MAX_VALUE - recordCount;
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

  private final LongObjectMap<OpenExtent> lastExtents = new LongObjectHashMap<>();

  private final ByteBufAllocator allocator;

  /** Chunks in file order. Each of the linked ones has the previous chunk of its extent. */
  private final List<ByteBuf> blocks = new ArrayList<>();

  /** Views of {@link #blocks} in the native byte order. */
  private final List<ByteBuffer> views = new ArrayList<>();

  private int chunkCount;
  private int linkedChunkCount;
  private int extentCount;

  public IndexBuilder(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns the memory of the entries of {@code chunkCount} chunks. */
  public static long computeMemoryBytes(int chunkCount) {
    return (long) Math.ceilDiv(chunkCount, CHUNKS_PER_BLOCK) * CHUNKS_PER_BLOCK * ENTRY_BYTES;
  }

  /** Adds an intact chunk. It extends the last extent of its segment if it continues that. */
  public void addChunk(Frame.Chunk chunk) {
    addChunk(chunk, -1);
  }

  /** Also remembers where the tail cache has the first batch of the chunk. */
  public synchronized void addChunk(Frame.Chunk chunk, long cacheAddress) {
    int index = getEntryIndex(chunkCount++);
    if (index == 0) {
      int sizeBytes = CHUNKS_PER_BLOCK * ENTRY_BYTES;
      blocks.add(allocator.buffer(sizeBytes));
      views.add(blocks.getLast().nioBuffer(0, sizeBytes).slice().order(ByteOrder.nativeOrder()));
    }
    ByteBuffer block = views.getLast();
    block.putInt(index, chunk.position());
    block.putInt(index + PAYLOAD_SIZE_INDEX, chunk.payloadBytes());
    block.putInt(index + RECORD_COUNT_INDEX, chunk.recordCount());
    block.putLong(index + SEGMENT_NUMBER_INDEX, chunk.segmentNumber());
    block.putLong(index + BASE_OFFSET_INDEX, chunk.baseOffset());
    block.putLong(index + TIMESTAMP_INDEX, chunk.maxTimestamp());
    block.putLong(index + CACHE_ADDRESS_INDEX, cacheAddress);
  }

  @Override
  public synchronized List<Extent> listExtents(LongPredicate filter) {
    linkChunks();
    return collectExtents(
        lastExtents.values().stream().filter(extent -> filter.test(extent.segmentNumber)).toList());
  }

  @Override
  public synchronized List<Extent> findExtents(long segmentNumber) {
    linkChunks();
    OpenExtent lastExtent = lastExtents.get(segmentNumber);
    return lastExtent == null ? List.of() : collectExtents(List.of(lastExtent));
  }

  @Override
  public synchronized ChunkTable readTable(Extent extent) {
    ByteBuffer table = ByteBuffer.allocate(extent.chunkCount() * ChunkTable.ENTRY_BYTES);
    int chunkIndex = extent.tablePosition();
    for (int i = 0; i < extent.chunkCount(); i++) {
      copyEntry(chunkIndex, table, 0);
      chunkIndex = getField(chunkIndex, PREVIOUS_CHUNK_INDEX);
    }
    return new ChunkTable(extent, table);
  }

  /**
   * Writes the tables of all extents, in the order of {@link #listExtents}. It visits the chunks in
   * file order, because following their links would wait for a cache miss at each.
   */
  synchronized void writeTables(List<Extent> extents, int[] tableIndexes, ByteBuffer destination) {
    int[] indexesByExtentNumber = mapByExtentNumber(extents, tableIndexes);
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      copyEntry(
          chunkIndex,
          destination,
          indexesByExtentNumber[getField(chunkIndex, EXTENT_NUMBER_INDEX)]);
    }
  }

  /** Like {@link #writeTables}, for any of the extents, and with entries that locate the cache. */
  public synchronized void writeCacheTables(
      List<Extent> extents, int[] tableIndexes, ByteBuffer destination) {
    int[] indexesByExtentNumber = mapByExtentNumber(extents, tableIndexes);
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      ByteBuffer block = getBlock(chunkIndex);
      int index = getEntryIndex(chunkIndex);
      int tableIndex = indexesByExtentNumber[block.getInt(index + EXTENT_NUMBER_INDEX)];
      if (tableIndex >= 0) {
        int entryIndex = tableIndex + block.getInt(index + ENTRY_NUMBER_INDEX) * CACHE_ENTRY_BYTES;
        destination
            .putLong(entryIndex, block.getLong(index + CACHE_ADDRESS_INDEX))
            .putInt(entryIndex + Long.BYTES, block.getInt(index + PAYLOAD_SIZE_INDEX))
            .putInt(
                entryIndex + Long.BYTES + Integer.BYTES, block.getInt(index + RECORD_COUNT_INDEX));
      }
    }
  }

  /** Adds the chunks of all extents but {@code omittedExtents} to {@code destination}. */
  public synchronized void copyOtherExtents(List<Extent> omittedExtents, IndexBuilder destination) {
    Set<Extent> omitted = Set.copyOf(omittedExtents);
    for (Extent extent : listExtents(_ -> true)) {
      if (!omitted.contains(extent)) {
        for (ChunkTable table = readTable(extent); table.advanceCursor(); ) {
          destination.addChunk(
              new Frame.Chunk(
                  extent.segmentNumber(),
                  table.getPosition(),
                  table.getPayloadBytes(),
                  (int) (table.getEndOffset() - table.getBaseOffset()),
                  /* intact= */ true,
                  table.getBaseOffset(),
                  extent.maxTimestamp()));
        }
      }
    }
  }

  /** Frees the memory, and leaves the index empty. */
  @Override
  public synchronized void close() {
    blocks.forEach(ByteBuf::release);
    blocks.clear();
    views.clear();
    lastExtents.clear();
    extentCount = 0;
    chunkCount = 0;
    linkedChunkCount = 0;
  }

  /** Returns the table index of each extent, or -1 if it is not in {@code extents}. */
  private int[] mapByExtentNumber(List<Extent> extents, int[] tableIndexes) {
    int[] indexesByExtentNumber = new int[extentCount];
    Arrays.fill(indexesByExtentNumber, -1);
    for (int i = 0; i < extents.size(); i++) {
      indexesByExtentNumber[getField(extents.get(i).tablePosition(), EXTENT_NUMBER_INDEX)] =
          tableIndexes[i];
    }
    return indexesByExtentNumber;
  }

  private ByteBuffer getBlock(int chunkIndex) {
    return views.get(chunkIndex / CHUNKS_PER_BLOCK);
  }

  private static int getEntryIndex(int chunkIndex) {
    return chunkIndex % CHUNKS_PER_BLOCK * ENTRY_BYTES;
  }

  private int getField(int chunkIndex, int fieldIndex) {
    return getBlock(chunkIndex).getInt(getEntryIndex(chunkIndex) + fieldIndex);
  }

  private void copyEntry(int chunkIndex, ByteBuffer destination, int tableIndex) {
    int entryIndex = tableIndex + getField(chunkIndex, ENTRY_NUMBER_INDEX) * ChunkTable.ENTRY_BYTES;
    for (int index = 0; index < ChunkTable.ENTRY_BYTES; index += Integer.BYTES) {
      destination.putInt(entryIndex + index, getField(chunkIndex, index));
    }
  }

  private void linkChunks() {
    for (; linkedChunkCount < chunkCount; linkedChunkCount++) {
      ByteBuffer block = getBlock(linkedChunkCount);
      int index = getEntryIndex(linkedChunkCount);
      long segmentNumber = block.getLong(index + SEGMENT_NUMBER_INDEX);
      long baseOffset = block.getLong(index + BASE_OFFSET_INDEX);
      int payloadBytes = block.getInt(index + PAYLOAD_SIZE_INDEX);
      int recordCount = block.getInt(index + RECORD_COUNT_INDEX);
      OpenExtent extent = lastExtents.get(segmentNumber);
      if (extent == null || !extent.canAppend(baseOffset, payloadBytes, recordCount)) {
        extent = new OpenExtent(extentCount++, segmentNumber, baseOffset, extent);
        lastExtents.put(segmentNumber, extent);
      }
      block.putInt(index + PREVIOUS_CHUNK_INDEX, extent.lastChunkIndex);
      extent.lastChunkIndex = linkedChunkCount;
      extent.recordCount += recordCount;
      extent.sizeBytes += payloadBytes;
      extent.maxTimestamp = Math.max(extent.maxTimestamp, block.getLong(index + TIMESTAMP_INDEX));
      block.putInt(index + EXTENT_NUMBER_INDEX, extent.number);
      block.putInt(index + ENTRY_NUMBER_INDEX, extent.chunkCount++);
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
