package io.seglog.storage;

import io.seglog.storage.format.Frame;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The in-memory state of a log or pack file: its extents, and how much of it is still in use. */
final class DataFile {
  final long number;
  final FileType type;

  /** The end of the durable frames, or the size of a file that recovery scanned. */
  int sizeBytes;

  /** Reads and cleaner passes in progress, which keep the file from being reclaimed. */
  int readerCount;

  /** Ticks since the file was checkpointed or recovered. */
  long ageTicks;

  // The state of FilePrefetcher.
  int requestCount;
  boolean prefetched;
  long requestPeriodStartTicks;

  private final ArrayList<Extent> extents = new ArrayList<>();
  private @Nullable ChunkList chunkList = new ChunkList();
  private int liveExtentCount;
  private int liveBytes;

  DataFile(long number, FileType type) {
    this.number = number;
    this.type = type;
  }

  /**
   * Adds an intact chunk to {@code lastExtent} of its segment if possible, and otherwise to a new
   * extent that is not yet live. Returns the extent that holds it.
   */
  Extent addChunk(@Nullable Extent lastExtent, Frame.Chunk chunk) {
    Extent extent =
        lastExtent != null && canExtend(lastExtent, chunk)
            ? lastExtent
            : new Extent(this, chunk.segmentNumber(), chunk.baseOffset());
    getChunkList().addChunk(extent, chunk.position(), chunk.payloadBytes(), chunk.recordCount());
    extent.chunkCount++;
    extent.recordCount += chunk.recordCount();
    extent.sizeBytes += chunk.payloadBytes();
    extent.maxTimestamp = Math.max(extent.maxTimestamp, chunk.maxTimestamp());
    if (extent.live) {
      liveBytes += chunk.payloadBytes();
    }
    return extent;
  }

  /** Adds the intact chunks of all the file's {@code frames}, and returns their extents. */
  List<Extent> addFrames(List<Frame> frames) {
    List<Extent> addedExtents = new ArrayList<>();
    Map<Long, Extent> lastExtents = new HashMap<>();
    for (Frame frame : frames) {

      for (Frame.Chunk chunk : frame.chunks()) {
        if (chunk.intact()) {
          Extent extent = addChunk(lastExtents.get(chunk.segmentNumber()), chunk);
          if (extent.chunkCount == 1) {
            lastExtents.put(chunk.segmentNumber(), extent);
            addedExtents.add(extent);
          }
        }
      }
    }
    return addedExtents;
  }

  void retainExtent(Extent extent) {
    extent.live = true;
    extents.add(extent);
    liveExtentCount++;
    liveBytes += extent.sizeBytes;
  }

  void releaseExtent(Extent extent) {
    extent.live = false;
    liveExtentCount--;
    liveBytes -= extent.sizeBytes;
    if (liveExtentCount <= extents.size() / 2) {
      extents.removeIf(candidate -> !candidate.live);
      extents.trimToSize();
    }
  }

  List<Extent> listLiveExtents() {
    return extents.stream().filter(extent -> extent.live).toList();
  }

  int getLiveBytes() {
    return liveBytes;
  }

  /** Returns a lower bound of the space that rewriting the live extents would free. */
  int getGarbageBytes() {
    int maxChunkCount = liveExtentCount + liveBytes / (Frame.MAX_CHUNK_BYTES / 2);
    return Math.max(0, sizeBytes - Frame.computeSizeBytes(0, maxChunkCount, liveBytes));
  }

  double getGarbageRatio() {
    return (double) getGarbageBytes() / Math.max(1, sizeBytes);
  }

  int getLiveExtentCount() {
    return liveExtentCount;
  }

  boolean hasIndexFile() {
    return chunkList == null;
  }

  /** Frees the chunk list, because the index file now has its contents. */
  void markIndexed() {
    chunkList = null;
  }

  ChunkList getChunkList() {
    return Objects.requireNonNull(chunkList);
  }

  /** Returns the durable chunks of {@code extent}, while the file has no index file. */
  List<ChunkTable.Location> listDurableChunks(Extent extent) {
    ByteBuffer table = ByteBuffer.allocate(extent.chunkCount * ChunkTable.ENTRY_BYTES);
    getChunkList().writeTable(extent, table);
    List<ChunkTable.Location> locations = ChunkTable.parseTable(extent, table);
    locations.removeIf(location -> location.position() >= sizeBytes);
    return locations;
  }

  private boolean canExtend(Extent extent, Frame.Chunk chunk) {
    return extent.file.number == number
        && !chunk.startsExtent()
        && extent.getEndOffset() == chunk.baseOffset()
        && extent.chunkCount < Extent.MAX_CHUNK_COUNT
        && Extent.fitsInExtent(
            extent.sizeBytes + chunk.payloadBytes(),
            (long) extent.recordCount + chunk.recordCount());
  }
}
