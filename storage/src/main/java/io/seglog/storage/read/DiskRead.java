package io.seglog.storage.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.runtime.network.SharedBuffer;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.ReadBufferPool;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.OpenFiles;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.index.Extent;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.inventory.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One read of batches that left the tail cache. The loop plans it, and a worker performs it. */
final class DiskRead {
  // These two limits bound the time for which a read of a sparse segment occupies a worker.
  private static final int MAX_FILE_COUNT = 64;
  private static final int MAX_CHUNK_COUNT = 512;

  /**
   * The result of a read.
   *
   * @param batches the intact batches before any damage, which the caller must release, or null
   * @param damageEndOffset if {@code batches} is null, no batch before this offset is readable
   */
  record Outcome(@Nullable ByteBuf batches, boolean foundDamage, long damageEndOffset) {}

  /** The offsets of a span, and the files that may hold it. */
  private record Source(long baseOffset, long endOffset, List<DataFile> files) {}

  /** How the batches of a span in one file relate to the offset that is searched. */
  private enum Match {
    ABSENT,
    EARLIER,
    FOUND,
    LATER
  }

  private final StoreContext context;
  private final IndexFiles indexes;
  private final long segmentNumber;
  private final int epoch;
  private final long offset;
  private final long limitOffset;
  private final int maxBytes;
  private final boolean bypassesCaches;
  private final boolean shared;
  private final ReadBufferPool buffers;
  private final int maxRegionBytes;
  private final long firstOriginalLogNumber;
  private final List<Source> sources = new ArrayList<>();
  private final List<ChunkReader> readers = new ArrayList<>();
  private final Map<DataFile, ChunkReader.CacheState> cacheStates = new HashMap<>();
  private long nextOffset;
  private int sizeBytes;
  private int skippedBytes;
  private int chunkCount;
  private int intactBytes = Integer.MAX_VALUE;

  /** The end of the first chunk, or of the gap in the indexes that holds {@link #offset}. */
  private long damageEndOffset;

  /** The first chunk, in case it is damaged. Null unless it is in a pack file. */
  private @Nullable DamagedChunk firstChunk;

  /** Selects the files to search, and retains them until {@link #releaseFiles}. */
  DiskRead(
      StoreContext context,
      DataFiles files,
      FilePrefetcher prefetcher,
      ReadBufferPool buffers,
      ReadScheduler.Request request,
      int maxRegionBytes) {
    this.buffers = buffers;
    this.maxRegionBytes = maxRegionBytes;
    shared = request.shared();
    this.context = context;
    indexes = files.indexes;
    firstOriginalLogNumber = files.firstRecyclableNumber;
    segmentNumber = request.replica().number;
    epoch = request.replica().segmentId.epoch();
    offset = request.offset();
    limitOffset = request.limitOffset();
    maxBytes = request.maxBytes();
    bypassesCaches = request.kind() == ReadScheduler.Kind.SCRUB;
    damageEndOffset = limitOffset;
    nextOffset = offset;
    long plannedOffset = offset;
    long plannedBytes = 0;
    int fileCount = 0;
    for (Span span : request.replica().getSpansFrom(offset)) {
      damageEndOffset =
          Math.min(damageEndOffset, span.baseOffset > offset ? span.baseOffset : span.endOffset);
      if (span.baseOffset > plannedOffset) {
        break;
      }
      List<DataFile> spanFiles =
          List.copyOf(files.findFiles(span.firstLogNumber, span.lastLogNumber));
      for (DataFile file : spanFiles) {
        file.readerCount++;
        ChunkReader.CacheState cacheState = prefetcher.getCacheState(file);
        if (cacheState != ChunkReader.CacheState.COLD) {
          cacheStates.put(file, cacheState);
        }
      }
      sources.add(new Source(span.baseOffset, span.endOffset, spanFiles));
      plannedOffset = span.endOffset;
      plannedBytes += span.baseOffset < offset ? 0 : span.sizeBytes;
      fileCount += spanFiles.size();
      if (plannedOffset >= limitOffset || plannedBytes >= maxBytes || fileCount >= MAX_FILE_COUNT) {
        break;
      }
    }
  }

  void releaseFiles(FilePrefetcher prefetcher) {
    readers.forEach(reader -> prefetcher.recordRequests(reader.dataFile, reader.getRequestCount()));
    sources.forEach(source -> source.files.forEach(file -> file.readerCount--));
  }

  /** Blocks. */
  Outcome readBatches(OpenFiles openFiles) throws IOException {
    selectAllChunks(openFiles);
    if (sizeBytes == 0 && retryBadSectors()) {
      openFiles.close();
      selectAllChunks(openFiles);
    }
    if (sizeBytes == 0) {
      return new Outcome(null, true, damageEndOffset);
    }
    ByteBuf memory =
        shared && sizeBytes / chunkCount >= SharedBuffer.MIN_REFERENCED_BYTES
            ? buffers.tryAcquireBuffer(sizeBytes)
            : null;
    ByteBuf batches = memory != null ? sliceChunks(memory, openFiles) : copyChunks(openFiles);
    try {
      if (intactBytes == 0 && firstChunk != null) {
        return salvageBatches(firstChunk);
      }
      return new Outcome(
          intactBytes == 0 ? null : retainBatches(trimBatches(batches)),
          intactBytes < sizeBytes,
          damageEndOffset);
    } finally {
      batches.release();
    }
  }

  /** Returns the chunks before any damage, as slices of {@code memory}, which it releases. */
  private ByteBuf sliceChunks(ByteBuf memory, OpenFiles openFiles) throws IOException {
    try (var target = new SlicingTarget(buffers, memory, maxRegionBytes, sizeBytes)) {
      readChunks(target, openFiles);
      var batches = new SharedBuffer(context.environment().allocator());
      target.addPayloads(batches, intactBytes);
      return batches;
    }
  }

  /** Returns a copy of the chunks before any damage. */
  private ByteBuf copyChunks(OpenFiles openFiles) throws IOException {
    ByteBuf batches = buffers.allocateBuffer(sizeBytes);
    try (AlignedBuffer regionBuffer = context.createBuffer()) {
      readChunks(
          new CopyingTarget(
              batches.nioBuffer(0, sizeBytes).slice(),
              regionBuffer,
              context.limits().getMaxReadBytes()),
          openFiles);
      return batches.writerIndex(Math.min(sizeBytes, intactBytes)).retain();
    } finally {
      batches.release();
    }
  }

  private void readChunks(ChunkTarget chunks, OpenFiles openFiles) throws IOException {
    var target =
        new ChunkReader.Target(
            chunks, (_, index, _) -> intactBytes = Math.min(intactBytes, index), openFiles);
    for (ChunkReader reader : readers) {
      if (bypassesCaches) {
        reader.readNextChunks(target, Long.MAX_VALUE);
      } else {
        reader.readAllChunks(
            target, cacheStates.getOrDefault(reader.dataFile, ChunkReader.CacheState.COLD));
      }
    }
  }

  /** Returns the readable bytes of {@code batches} from index 0, with a reference of their own. */
  private ByteBuf retainBatches(ByteBuf batches) {
    boolean isShareable =
        batches instanceof SharedBuffer || (shared && 2L * batches.readableBytes() >= sizeBytes);
    return isShareable
        ? new SharedBuffer(context.environment().allocator()).addPart(batches.retain())
        : batches.retainedSlice();
  }

  /** Sorting merges small batches, so the damage on each replica can be in the same chunk. */
  private Outcome salvageBatches(DamagedChunk chunk) throws IOException {
    ByteBuf batches = Unpooled.buffer();
    long readOffset = offset;
    for (BatchView batch : chunk.readIntactBatches(context.directory(), epoch)) {
      if (batch.getBaseOffset() > readOffset) {
        damageEndOffset = Math.min(damageEndOffset, batch.getBaseOffset());
      } else if (batch.getEndOffset() > readOffset) {
        batch.copyBytesTo(batches);
        readOffset = batch.getEndOffset();
      }
    }
    return new Outcome(
        batches.isReadable() ? trimBatches(batches).slice() : null, true, damageEndOffset);
  }

  private boolean isComplete() {
    return chunkCount > 0
        && (nextOffset >= limitOffset
            || sizeBytes - skippedBytes >= maxBytes
            || chunkCount >= MAX_CHUNK_COUNT);
  }

  /** Returns whether the index of a file that may hold {@link #offset} has ever omitted chunks. */
  private boolean retryBadSectors() throws IOException {
    List<DataFile> files =
        sources.stream()
            .limit(1)
            .flatMap(source -> source.files.stream())
            .filter(file -> file.mayHaveUnindexedChunks)
            .toList();
    for (DataFile file : files) {
      indexes.retryBadSectors(file);
    }
    return !files.isEmpty();
  }

  private void selectAllChunks(OpenFiles openFiles) throws IOException {
    for (Source source : sources) {
      if (!isComplete() && nextOffset >= source.baseOffset) {
        selectChunks(source, openFiles);
      }
    }
  }

  private void selectChunks(Source source, OpenFiles openFiles) throws IOException {
    int firstIndex = searchFirstFile(source, openFiles);
    int endIndex = Math.min(source.files.size(), firstIndex + MAX_FILE_COUNT);
    for (int index = firstIndex + 1;
        index < endIndex && nextOffset < source.endOffset && !isComplete();
        index++) {
      searchFile(source, index, openFiles);
    }
  }

  /**
   * Bisects the files for the one that holds {@link #nextOffset}. Returns its index, or the number
   * of files.
   */
  private int searchFirstFile(Source source, OpenFiles openFiles) throws IOException {
    if (source.files.isEmpty() || searchFile(source, 0, openFiles) == Match.FOUND) {
      return 0;
    }
    int low = 1;
    int high = source.files.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int index = middle;
      Match match = searchFile(source, index, openFiles);
      while (match == Match.ABSENT && index + 1 < high) {
        match = searchFile(source, ++index, openFiles);
      }
      switch (match) {
        case FOUND -> {
          return index;
        }
        case EARLIER -> low = index + 1;
        case ABSENT, LATER -> high = middle;
      }
    }
    // A pack file of format version 1 is out of order, so only a full scan proves damage.
    for (int index = 1; index < source.files.size(); index++) {
      if (searchFile(source, index, openFiles) == Match.FOUND) {
        return index;
      }
    }
    return source.files.size();
  }

  /** Selects the chunks of one file from {@link #nextOffset}, if it holds that offset. */
  private Match searchFile(Source source, int fileIndex, OpenFiles openFiles) throws IOException {
    DataFile file = source.files.get(fileIndex);
    long searchedOffset = nextOffset;
    return indexes.queryIndex(
        file,
        openFiles,
        index -> {
          Match match = Match.ABSENT;
          for (Extent extent : index.findExtents(segmentNumber)) {
            if (extent.baseOffset() > nextOffset) {
              match = Match.LATER;
              damageEndOffset = Math.min(damageEndOffset, extent.baseOffset());
            } else if (extent.getEndOffset() <= nextOffset) {
              match = Match.EARLIER;
            } else if (!isComplete()) {
              addChunks(file, index.readTable(extent));
            }
          }
          return nextOffset > searchedOffset ? Match.FOUND : match;
        });
  }

  private void addChunks(DataFile file, ChunkTable table) {
    while (!isComplete() && table.advanceCursor()) {
      if (chunkCount == 0 ? table.getEndOffset() > offset : table.getBaseOffset() == nextOffset) {
        if (readers.isEmpty() || !readers.getLast().dataFile.equals(file)) {
          readers.add(new ChunkReader(context, file));
        }
        if (chunkCount == 0 && isSalvageable(file)) {
          firstChunk =
              new DamagedChunk(
                  file,
                  table.getPosition(),
                  table.getPayloadBytes(),
                  table.getBaseOffset(),
                  table.getEndOffset());
        }
        readers.getLast().addChunk(table, sizeBytes);
        chunkCount++;
        sizeBytes += table.getPayloadBytes();
        skippedBytes += table.getBaseOffset() < offset ? table.getPayloadBytes() : 0;
        nextOffset = table.getEndOffset();
        damageEndOffset = Math.min(damageEndOffset, nextOffset);
      }
    }
  }

  /** A bulk file from a backup may have been recycled during the copy. */
  private boolean isSalvageable(DataFile file) {
    return !file.name.isLog() || (file.bulk && file.name.number() >= firstOriginalLogNumber);
  }

  /** Narrows the readable bytes of {@code batches} to the whole batches of the request. */
  private ByteBuf trimBatches(ByteBuf batches) {
    var batch = new BatchView();
    int startIndex = 0;
    int endIndex = 0;
    while (endIndex < batches.writerIndex()) {
      batch.wrapBuffer(batches, endIndex);
      int nextIndex = endIndex + batch.getSizeBytes();
      if (batch.getEndOffset() <= offset) {
        startIndex = nextIndex;
      } else if (endIndex > startIndex
          && (batch.getBaseOffset() >= limitOffset || nextIndex - startIndex > maxBytes)) {
        break;
      }
      endIndex = nextIndex;
    }
    return batches.setIndex(startIndex, endIndex);
  }
}
