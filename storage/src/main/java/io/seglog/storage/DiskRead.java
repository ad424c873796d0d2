package io.seglog.storage;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.runtime.Disk;
import io.seglog.storage.ChunkReader.Transfer;
import io.seglog.storage.ChunkTable.Location;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One read of batches that left the tail cache. The loop plans it, and a worker performs it. */
final class DiskRead {
  // These two limits bound the time for which a read of a sparse segment occupies a worker.
  private static final int MAX_EXTENT_COUNT = 64;
  private static final int MAX_COST = 2048;

  /** The cost of a chunk that is read from the device. One from the page cache costs 1. */
  private static final int DIRECT_CHUNK_COST = 32;

  private static final Disk.OpenOption[] BUFFERED_OPTIONS = {};
  private static final Disk.OpenOption[] DIRECT_OPTIONS = {Disk.OpenOption.DIRECT};

  /** An extent to read, with its chunks if its file has no index file yet. */
  private static final class Source {
    final Extent extent;
    final @Nullable List<Location> locations;
    final List<Transfer> transfers = new ArrayList<>();
    final boolean prefetched;
    int requestCount;

    Source(Extent extent) {
      this.extent = extent;
      locations = extent.file.hasIndexFile() ? null : extent.file.listDurableChunks(extent);
      prefetched = FilePrefetcher.isPrefetched(extent.file);
    }
  }

  private final StoreContext context;
  private final long offset;
  private final long limitOffset;
  private final int maxBytes;
  private final List<Source> sources = new ArrayList<>();

  /** Selects the extents to read, and retains their files until {@link #releaseFiles}. */
  DiskRead(StoreContext context, Replica replica, long offset, long limitOffset, int maxBytes) {
    this.context = context;
    this.offset = offset;
    this.limitOffset = limitOffset;
    this.maxBytes = maxBytes;
    long nextOffset = offset;
    long plannedBytes = 0;
    for (Extent extent : replica.getExtentsFrom(offset)) {
      if (extent.baseOffset > nextOffset) {
        break;
      }
      extent.file.readerCount++;
      sources.add(new Source(extent));
      nextOffset = extent.getEndOffset();
      plannedBytes += extent.baseOffset < offset ? 0 : extent.sizeBytes;
      if (nextOffset >= limitOffset
          || plannedBytes >= maxBytes
          || sources.size() == MAX_EXTENT_COUNT) {
        break;
      }
    }
  }

  void releaseFiles(FilePrefetcher prefetcher) {
    for (Source source : sources) {
      prefetcher.recordRequests(source.extent.file, source.requestCount);
      source.extent.file.readerCount--;
    }
  }

  /** Returns the batches, which the caller must release, or nothing if they are damaged. Blocks. */
  Optional<ByteBuf> readBatches() throws IOException {
    var reader = new ChunkReader(context);
    int sizeBytes = planTransfers(reader);
    if (sizeBytes == 0) {
      return Optional.empty();
    }
    ByteBuf batches = context.environment().allocator().buffer(sizeBytes).writerIndex(sizeBytes);
    try {
      ByteBuffer destination = batches.nioBuffer().slice();
      for (Source source : sources) {
        if (!source.transfers.isEmpty()) {
          source.requestCount =
              reader.copyChunks(
                  source.extent.file,
                  source.transfers,
                  destination,
                  source.prefetched ? BUFFERED_OPTIONS : DIRECT_OPTIONS);
        }
      }
      return reader.getDamagedSegmentNumbers().isEmpty()
          ? Optional.of(trimBatches(batches).retain())
          : Optional.empty();
    } finally {
      batches.release();
    }
  }

  /** Selects the chunks to read, and returns the total size of their payloads. */
  private int planTransfers(ChunkReader reader) throws IOException {
    int sizeBytes = 0;
    int skippedBytes = 0;
    int cost = 0;
    for (Source source : sources) {
      List<Location> locations =
          source.locations != null
              ? source.locations
              : reader.readLocations(source.extent.file, List.of(source.extent));
      for (Location location : locations) {
        if (location.getEndOffset() > offset) {
          source.transfers.add(new Transfer(location, sizeBytes));
          sizeBytes += location.payloadBytes();
          cost += source.prefetched ? 1 : DIRECT_CHUNK_COST;
          skippedBytes += location.baseOffset() < offset ? location.payloadBytes() : 0;
          if (location.getEndOffset() >= limitOffset
              || sizeBytes - skippedBytes >= maxBytes
              || cost >= MAX_COST) {
            return sizeBytes;
          }
        }
      }
    }
    return sizeBytes;
  }

  /** Returns the slice of whole chunks that the request covers. */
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
    return batches.slice(startIndex, endIndex - startIndex);
  }
}
