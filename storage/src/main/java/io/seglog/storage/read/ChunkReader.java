package io.seglog.storage.read;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.Checksums;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.OpenFiles;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.inventory.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads and verifies a set of chunks of one data file on a worker, with one request for nearby
 * chunks. It allocates nothing per chunk.
 */
public final class ChunkReader {
  /** Reading a gap of this size costs an SSD about as much as one more request. */
  static final int REQUEST_COST_BYTES = 32 << 10;

  /**
   * From this mean size on, one request at a time is fast, and half as costly as the page cache.
   */
  private static final int MIN_DIRECT_REQUEST_BYTES = 64 << 10;

  private static final long NOT_SCATTERED = Long.MAX_VALUE;
  private static final int FIELD_COUNT = 3;

  /** What a read can expect from the page cache for a file. */
  enum CacheState {
    /** Nothing. */
    COLD,
    /** Many segments read the file, so other reads will need the adjacent blocks. */
    SHARED,
    /** The whole file was loaded recently. */
    LOADED
  }

  /** Receives each chunk that is missing or fails verification. */
  public interface DamageHandler {
    void handleDamage(long segmentNumber, int destinationIndex, int payloadBytes);
  }

  /** Where the chunks go, and the files of the calling thread. */
  public record Target(ChunkTarget chunks, DamageHandler damageHandler, OpenFiles openFiles) {}

  final DataFile dataFile;
  private final StoreContext context;

  /** For each chunk, its file position followed by its 32-bit index in {@link #fields}. */
  private long[] keys = new long[8];

  /** For each chunk: segment number, base offset, and destination index with payload size. */
  private long[] fields = new long[keys.length * FIELD_COUNT];

  private int chunkCount;
  private int nextChunk;
  private int requestCount;

  public ChunkReader(StoreContext context, DataFile dataFile) {
    this.context = context;
    this.dataFile = dataFile;
  }

  /** Sets the capacity to {@code capacity} chunks. */
  public void reserveChunks(int capacity) {
    keys = Arrays.copyOf(keys, capacity);
    fields = Arrays.copyOf(fields, capacity * FIELD_COUNT);
  }

  /** Adds the current chunk of {@code table}, before the first read. */
  public void addChunk(ChunkTable table, int destinationIndex) {
    if (chunkCount == keys.length) {
      reserveChunks(2 * chunkCount + 1);
    }
    int index = chunkCount * FIELD_COUNT;
    keys[chunkCount++] = ((long) table.getPosition() << Integer.SIZE) | index;
    fields[index] = table.getSegmentNumber();
    fields[index + 1] = table.getBaseOffset();
    fields[index + 2] = ((long) destinationIndex << Integer.SIZE) | table.getPayloadBytes();
  }

  public boolean hasRemainingChunks() {
    return nextChunk < chunkCount;
  }

  /** Returns the number of device requests so far, had nothing been in the page cache. */
  int getRequestCount() {
    return requestCount;
  }

  /** Reads the next chunks with sequential direct requests that cost about {@code maxCostBytes}. */
  public void readNextChunks(Target target, long maxCostBytes) throws IOException {
    sortChunks();
    try {
      DiskFile file = openFile(target, /* direct= */ true);
      for (long costBytes = 0; hasRemainingChunks() && costBytes < maxCostBytes; requestCount++) {
        int endChunk = findRegionEnd(nextChunk, chunkCount, REQUEST_COST_BYTES, target);
        costBytes += REQUEST_COST_BYTES + readRegion(file, endChunk, Disk.BLOCK_SIZE_BYTES, target);
      }
    } catch (NoSuchFileException e) {
      reportRemainingChunks(target);
    }
  }

  /**
   * Reads all chunks. Small scattered ones go through the page cache, which reads several at a time
   * and keeps the blocks for the other segments in them.
   */
  void readAllChunks(Target target, CacheState cacheState) throws IOException {
    sortChunks();
    long meanScatteredBytes = computeMeanScatteredBytes();
    if (cacheState != CacheState.LOADED
        && meanScatteredBytes >= Frame.LARGE_CHUNK_BYTES
        && meanScatteredBytes != NOT_SCATTERED
        && tryReadConcurrently(target)) {
      return;
    }
    boolean readsAround =
        cacheState == CacheState.SHARED
            && getEndPosition(chunkCount - 1) - getPosition(0) < REQUEST_COST_BYTES;
    // A file without an index file may still get direct writes, which must not race with the cache.
    if (dataFile.indexBuilder != null
        || !(cacheState == CacheState.LOADED
            || readsAround
            || meanScatteredBytes < MIN_DIRECT_REQUEST_BYTES)) {
      readNextChunks(target, Long.MAX_VALUE);
      return;
    }
    try {
      DiskFile file = openFile(target, /* direct= */ false);
      while (hasRemainingChunks()) {
        int endChunk =
            readsAround
                ? prefetchAroundChunks(file)
                : prefetchChunks(file, cacheState == CacheState.LOADED, target);
        while (nextChunk < endChunk) {
          readRegion(
              file, findRegionEnd(nextChunk, endChunk, Disk.BLOCK_SIZE_BYTES, target), 1, target);
        }
      }
    } catch (NoSuchFileException e) {
      reportRemainingChunks(target);
    }
  }

  private DiskFile openFile(Target target, boolean direct) throws IOException {
    return target.openFiles.getFile(context.directory().getDataFilePath(dataFile.name), direct);
  }

  private void sortChunks() {
    if (nextChunk == 0) {
      Arrays.sort(keys, 0, chunkCount);
    }
  }

  /** Returns the mean payload between large gaps, or {@link #NOT_SCATTERED} if there is no gap. */
  private long computeMeanScatteredBytes() {
    int gapCount = 0;
    long payloadBytes = getPayloadBytes(0);
    for (int chunk = 1; chunk < chunkCount; chunk++) {
      gapCount += getPosition(chunk) - getEndPosition(chunk - 1) > REQUEST_COST_BYTES ? 1 : 0;
      payloadBytes += getPayloadBytes(chunk);
    }
    return gapCount == 0 ? NOT_SCATTERED : payloadBytes / (gapCount + 1);
  }

  /** Returns false at the first failure, and leaves the remaining chunks unread. */
  private boolean tryReadConcurrently(Target target) throws IOException {
    DiskFile file;
    try {
      file = openFile(target, /* direct= */ true);
    } catch (NoSuchFileException e) {
      return false;
    }
    while (hasRemainingChunks()) {
      List<DiskFile.Region> regions = planRegions(Disk.BLOCK_SIZE_BYTES, target);
      int sizeBytes = regions.stream().mapToInt(DiskFile.Region::sizeBytes).sum();
      ByteBuffer memory = target.chunks.reserveRegion(sizeBytes);
      if (!file.tryReadRegions(regions, memory)) {
        return false;
      }
      requestCount += regions.size();
      context.metrics().readBytes.add(sizeBytes);
      int startIndex = 0;
      for (DiskFile.Region region : regions) {
        int endChunk = findRegionEnd(nextChunk, chunkCount, REQUEST_COST_BYTES, target);
        int endIndex = startIndex + region.sizeBytes();
        verifyChunks(memory, (int) region.position() - startIndex, endIndex, endChunk, target);
        startIndex = endIndex;
      }
    }
    return true;
  }

  /** Returns the requests for the next chunks, as many as may precede a group commit. */
  private List<DiskFile.Region> planRegions(int alignmentBytes, Target target) {
    List<DiskFile.Region> regions = new ArrayList<>();
    int costBytes = 0;
    for (int chunk = nextChunk; chunk < chunkCount; ) {
      int endChunk = findRegionEnd(chunk, chunkCount, REQUEST_COST_BYTES, target);
      DiskFile.Region region = createRegion(chunk, endChunk, alignmentBytes);
      if (!regions.isEmpty()
          && costBytes + region.sizeBytes() > target.chunks.getMaxRegionBytes()) {
        break;
      }
      regions.add(region);
      costBytes += REQUEST_COST_BYTES + region.sizeBytes();
      chunk = endChunk;
    }
    return regions;
  }

  private DiskFile.Region createRegion(int firstChunk, int endChunk, int alignmentBytes) {
    int startPosition = getPosition(firstChunk) & -alignmentBytes;
    int sizeBytes = getEndPosition(endChunk - 1) - startPosition;
    return new DiskFile.Region(startPosition, (sizeBytes + alignmentBytes - 1) & -alignmentBytes);
  }

  /** Starts as many requests as may precede a group commit, and returns the chunk after them. */
  private int prefetchChunks(DiskFile file, boolean cached, Target target) throws IOException {
    List<DiskFile.Region> regions = planRegions(/* alignmentBytes= */ 1, target);
    requestCount += regions.size();
    if (!cached) {
      file.prefetchRegions(regions);
    }
    int chunk = nextChunk;
    for (int index = 0; index < regions.size(); index++) {
      chunk = findRegionEnd(chunk, chunkCount, REQUEST_COST_BYTES, target);
    }
    return chunk;
  }

  /** Starts to load the aligned regions that contain all chunks, and returns the chunk count. */
  private int prefetchAroundChunks(DiskFile file) throws IOException {
    int regionBytes = context.limits().getMaxReadBytes();
    int position = getPosition(0) / regionBytes * regionBytes;
    int regionCount = Math.ceilDiv(getEndPosition(chunkCount - 1) - position, regionBytes);
    file.prefetchRegions(List.of(new DiskFile.Region(position, regionCount * regionBytes)));
    return chunkCount;
  }

  private int findRegionEnd(int firstChunk, int limitChunk, int maxGapBytes, Target target) {
    int limitPosition = getPosition(firstChunk) + target.chunks.getMaxRegionBytes();
    int chunk = firstChunk + 1;
    while (chunk < limitChunk
        && getEndPosition(chunk) <= limitPosition
        && getPosition(chunk) - getEndPosition(chunk - 1) <= maxGapBytes) {
      chunk++;
    }
    return chunk;
  }

  /** Reads the chunks before {@code endChunk} with one request, and returns its size. */
  private int readRegion(DiskFile file, int endChunk, int alignmentBytes, Target target)
      throws IOException {
    DiskFile.Region region = createRegion(nextChunk, endChunk, alignmentBytes);
    ByteBuffer memory = target.chunks.reserveRegion(region.sizeBytes());
    int readBytes = file.read(memory, region.position());
    context.metrics().readBytes.add(readBytes);
    verifyChunks(memory, (int) region.position(), readBytes, endChunk, target);
    return readBytes;
  }

  /**
   * Passes the chunks before {@code endChunk} to {@code target}.
   *
   * @param startPosition the difference between a chunk's file position and its index in {@code
   *     memory}
   * @param endIndex the end of the bytes that were read
   */
  private void verifyChunks(
      ByteBuffer memory, int startPosition, int endIndex, int endChunk, Target target) {
    var checksums = new Checksums(memory);
    for (; nextChunk < endChunk; nextChunk++) {
      int index = getPosition(nextChunk) - startPosition;
      int payloadIndex = index + Frame.CHUNK_HEADER_BYTES;
      int payloadBytes = getPayloadBytes(nextChunk);
      if (payloadIndex + payloadBytes <= endIndex
          && checksums.isChunkValid(index, payloadBytes, getSegmentNumber(nextChunk))
          && memory.getLong(payloadIndex) == getBaseOffset(nextChunk)) {
        target.chunks.acceptChunk(payloadIndex, payloadBytes, getDestinationIndex(nextChunk));
      } else {
        reportNextChunk(target);
      }
    }
  }

  private void reportRemainingChunks(Target target) {
    for (; hasRemainingChunks(); nextChunk++) {
      reportNextChunk(target);
    }
  }

  private void reportNextChunk(Target target) {
    target.damageHandler.handleDamage(
        getSegmentNumber(nextChunk), getDestinationIndex(nextChunk), getPayloadBytes(nextChunk));
  }

  private int getPosition(int chunk) {
    return (int) (keys[chunk] >> Integer.SIZE);
  }

  private int getEndPosition(int chunk) {
    return getPosition(chunk) + Frame.CHUNK_HEADER_BYTES + getPayloadBytes(chunk);
  }

  private long getSegmentNumber(int chunk) {
    return fields[(int) keys[chunk]];
  }

  private long getBaseOffset(int chunk) {
    return fields[(int) keys[chunk] + 1];
  }

  private int getDestinationIndex(int chunk) {
    return (int) (fields[(int) keys[chunk] + 2] >> Integer.SIZE);
  }

  private int getPayloadBytes(int chunk) {
    return (int) fields[(int) keys[chunk] + 2];
  }
}
