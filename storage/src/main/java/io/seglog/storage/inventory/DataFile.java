package io.seglog.storage.inventory;

import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.FileTail;
import io.seglog.storage.format.Frame;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexBuilder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The in-memory state of a log or pack file, whose size does not depend on the file's contents. */
public final class DataFile {
  /** The part of a file that belongs to existing replicas. */
  public record Usage(int extentCount, int sizeBytes) {
    public static Usage fromExtents(List<Extent> extents) {
      return new Usage(extents.size(), extents.stream().mapToInt(Extent::sizeBytes).sum());
    }
  }

  /** Small chunks, headers and padding may be this part of a bulk file. */
  private static final int OTHER_BYTES_DIVISOR = 8;

  public final DataFileName name;

  /** The value that marks the file's frames. */
  public final long tag;

  /** The durable chunks, until the index file exists. Workers use it. */
  public volatile @Nullable IndexBuilder indexBuilder;

  // The addresses of the first and last batch of a log file in the tail cache, or -1.
  public long firstCacheAddress = -1;
  public long lastCacheAddress = -1;

  /** The chunks that this process has written to a log file. */
  public int chunkCount;

  /** The bytes of those chunks that count toward a bulk file. */
  public int largeChunkBytes;

  /** Whether this log file has large chunks, so that it is not sorted. */
  public boolean bulk;

  /** The end of the durable frames, or the size of a file that recovery scanned. */
  public int sizeBytes;

  /** The checksum of the {@link FileTail}. The worker that writes a frame sets it. */
  public int tailChecksum = FileTail.NO_CHECKSUM;

  /** Whether this process has built the index from the frames, omitting unreadable chunks. */
  public boolean hasRebuiltIndex;

  /** Whether this process has indexed the file while a sector was unreadable. Workers set it. */
  public volatile boolean mayHaveUnindexedChunks;

  /** The replicas of which the last pass over this file could not read every chunk. */
  public List<Replica> damagedReplicas = List.of();

  /** Worker tasks in progress, which keep the file from being reclaimed. */
  public int readerCount;

  /** Whether recovery does not replay the file, so that it may be cleaned and reclaimed. */
  public boolean checkpointed;

  /** The tick at which the file was completed or recovered. */
  public long completionTick;

  /** The result of the last count, and thus an upper bound. */
  public Usage usage = new Usage(0, 0);

  /** An estimate of the bytes deleted since that count. It is positive if any were. */
  public long uncountedDeletedBytes;

  /** The tick of the last delete that may have affected the file. */
  public long lastDeleteTick;

  /** The size of the punched holes. */
  public int holeBytes;

  /** Whether a count has found garbage in this final file since holes were last punched. */
  public boolean hasUnpunchedGarbage;

  /** Whether the next checkpoint must store the file's state. */
  boolean changed;

  /** Whether the file has left the list of {@link DataFiles}. */
  boolean removed;

  // The state of FilePrefetcher.
  public boolean prefetchStarted;
  public boolean prefetched;
  public int requestCount;
  public long requestPeriodStartTick;

  DataFile(DataFileName name, long tag) {
    this.name = name;
    this.tag = tag;
  }

  public void restoreState(Catalog.FileState state) {
    sizeBytes = state.sizeBytes();
    holeBytes = state.holeBytes();
    usage = new Usage(state.liveExtentCount(), state.liveBytes());
    uncountedDeletedBytes = state.uncountedDeletedBytes();
    hasUnpunchedGarbage = state.hasUnpunchedGarbage();
    bulk = state.bulk();
    tailChecksum = state.tailChecksum();
  }

  Catalog.FileState toState() {
    return new Catalog.FileState(
        name.number(),
        name.firstLogNumber(),
        sizeBytes,
        holeBytes,
        usage.extentCount,
        usage.sizeBytes,
        uncountedDeletedBytes,
        hasUnpunchedGarbage,
        bulk,
        tailChecksum);
  }

  /** Returns whether the file needs no sorting, so that holes free its garbage. */
  public boolean isFinal() {
    return bulk || !name.isLog();
  }

  /** Returns whether a log file whose frames end at {@code endPosition} may become a bulk file. */
  public boolean hasMostlyLargeChunks(int endPosition) {
    return largeChunkBytes > 0
        && endPosition - largeChunkBytes <= endPosition / OTHER_BYTES_DIVISOR;
  }

  /** Such a chunk may be the last copy, and its sector may recover, so the file must stay. */
  public boolean mayHaveUnreadableChunks() {
    return mayHaveUnindexedChunks
        || (!damagedReplicas.isEmpty()
            && damagedReplicas.stream().anyMatch(replica -> !replica.deleted));
  }

  public boolean isRemoved() {
    return removed;
  }

  public int getAllocatedBytes() {
    return sizeBytes - holeBytes;
  }

  public IndexBuilder getIndexBuilder() {
    return Objects.requireNonNull(indexBuilder);
  }

  /** Frees the builder after the queries that hold its lock. */
  public void releaseIndexBuilder() {
    IndexBuilder builder = indexBuilder;
    indexBuilder = null;
    if (builder != null) {
      builder.close();
    }
  }

  /** Returns an estimate of the space that rewriting the live extents would free. */
  public int getGarbageBytes() {
    int maxChunkCount = usage.extentCount + usage.sizeBytes / (Frame.MAX_CHUNK_BYTES / 2);
    return Math.max(
        0, getAllocatedBytes() - Frame.computeSizeBytes(0, maxChunkCount, usage.sizeBytes));
  }

  public double getGarbageRatio() {
    return (double) getGarbageBytes() / Math.max(1, getAllocatedBytes());
  }
}
