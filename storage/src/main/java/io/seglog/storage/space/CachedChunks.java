package io.seglog.storage.space;

import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.log.BatchRun;
import io.seglog.storage.log.BatchSource;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The chunks of cached log files, as a table in which those of each extent are adjacent. A pass
 * thus knows every address in advance, and its cache misses overlap. Following the links between
 * the batches would wait for each miss.
 */
final class CachedChunks implements SortSource {
  private final BatchSource pages;
  private final ByteBuffer table;
  private int tableBytes;

  CachedChunks(BatchSource pages, List<DataFile> files, AlignedBuffer memory) {
    this.pages = pages;
    int chunkCount = files.stream().mapToInt(file -> file.chunkCount).sum();
    table =
        memory
            .reserveBytes(chunkCount * IndexBuilder.CACHE_ENTRY_BYTES)
            .order(ByteOrder.nativeOrder());
  }

  /** Adds the chunks of {@code sources}, which are extents of {@code builder}. */
  void addExtents(IndexBuilder builder, List<SourceExtent> sources) {
    int[] tableIndexes = new int[sources.size()];
    for (int i = 0; i < tableIndexes.length; i++) {
      tableIndexes[i] = tableBytes;
      sources.get(i).address = tableBytes;
      tableBytes += sources.get(i).extent.chunkCount() * IndexBuilder.CACHE_ENTRY_BYTES;
    }
    builder.writeCacheTables(
        sources.stream().map(source -> source.extent).toList(), tableIndexes, table);
  }

  @Override
  public void readNextRun(SourceExtent source, BatchRun run) {
    int index = (int) source.address;
    run.address = table.getLong(index);
    run.sizeBytes = table.getInt(index + Long.BYTES);
    run.baseOffset = source.nextOffset;
    run.endOffset = run.baseOffset + table.getInt(index + Long.BYTES + Integer.BYTES);
    run.maxTimestamp = source.extent.maxTimestamp();
    source.address += IndexBuilder.CACHE_ENTRY_BYTES;
    source.nextOffset = run.endOffset;
  }

  @Override
  public void copyBatches(
      long address, int sizeBytes, ByteBuffer destination, int destinationIndex) {
    pages.copyBatches(address, sizeBytes, destination, destinationIndex);
  }
}
