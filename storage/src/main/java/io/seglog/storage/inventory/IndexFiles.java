package io.seglog.storage.inventory;

import io.netty.buffer.ByteBufAllocator;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.disk.BadSectorMaskingFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreMetrics;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.OpenFiles;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.FileIndex;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.index.IndexFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and queries the index files of a store, and rebuilds a damaged one from its data file.
 * Thread-safe; every call blocks.
 */
public final class IndexFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexFiles.class);

  /** A use of an index. It runs again after it has failed because the index is damaged. */
  public interface Query<I, T> {
    T queryIndex(I index) throws IOException;
  }

  /** The frames of a data file that have an intact header, its size, and its bad sectors. */
  public record Contents(List<Frame> frames, int sizeBytes, List<Long> badPositions) {}

  private final StoreDirectory directory;
  private final ByteBufAllocator allocator;
  private final StoreMetrics metrics;

  /** The data files whose rebuilt index is still a partial index file. */
  private final Set<Long> unpublishedNumbers = new ConcurrentSkipListSet<>();

  /**
   * The bad sectors of the data files whose index is provisional, because it may omit chunks that
   * become readable again. Such an index stays a partial index file, so each start rebuilds it.
   */
  private final Map<Long, List<Long>> badPositionsByNumber = new ConcurrentSkipListMap<>();

  private volatile boolean defersPublication;

  IndexFiles(StoreDirectory directory, ByteBufAllocator allocator, StoreMetrics metrics) {
    this.directory = directory;
    this.allocator = allocator;
    this.metrics = metrics;
  }

  /**
   * Keeps each index that is rebuilt from now on as a partial index file, which queries use and the
   * next start deletes. Only recovery may call it, before other threads use the store.
   */
  public void deferPublication() {
    defersPublication = true;
  }

  /** Renames the deferred indexes, and ends the deferral. Does not sync the directory. */
  public void publishDeferredIndexes() throws IOException {
    defersPublication = false;
    for (long number : unpublishedNumbers) {
      publishIndex(number);
    }
    unpublishedNumbers.clear();
  }

  /**
   * Replaces the index builder of a complete file with an index file, unless that was done. Does
   * not sync the directory.
   */
  public void finishIndex(DataFile file, Disk.OpenOption... options) throws IOException {
    synchronized (file) {
      IndexBuilder builder = file.indexBuilder;
      if (builder != null) {
        writeIndex(file, builder, file.sizeBytes, options);
      }
    }
  }

  /** As {@link #finishIndex}, but writes the index and the size of {@code supplement}. */
  public void finishIndexWithSupplement(DataFile file, DataFile supplement) throws IOException {
    synchronized (file) {
      writeIndex(
          file, supplement.getIndexBuilder(), supplement.sizeBytes, Disk.OpenOption.FAIL_IF_FULL);
    }
  }

  /** As {@link #finishIndex}, for a file whose {@code badPositions} were unreadable. */
  public void finishProvisionalIndex(DataFile file, List<Long> badPositions) throws IOException {
    writeProvisionalIndex(file, file.getIndexBuilder(), file.sizeBytes, badPositions);
    file.releaseIndexBuilder();
  }

  private void writeProvisionalIndex(
      DataFile file, IndexBuilder builder, int dataBytes, List<Long> badPositions)
      throws IOException {
    file.mayHaveUnindexedChunks = true;
    writePartialIndex(file, builder, dataBytes);
    unpublishedNumbers.remove(file.name.number());
    badPositionsByNumber.put(file.name.number(), badPositions);
  }

  /** Returns whether the index of {@code file} may omit chunks of bad sectors. Never blocks. */
  public boolean isProvisional(DataFile file) {
    return badPositionsByNumber.containsKey(file.name.number());
  }

  /** Rebuilds a provisional index if one of its file's bad sectors has recovered. */
  public synchronized void retryBadSectors(DataFile dataFile) throws IOException {
    List<Long> badPositions = badPositionsByNumber.getOrDefault(dataFile.name.number(), List.of());
    if (badPositions.isEmpty()) {
      return;
    }
    try (var buffer = new AlignedBuffer(allocator);
        BadSectorMaskingFile file = directory.openDataFile(dataFile.name, Disk.OpenOption.DIRECT)) {
      for (long position : badPositions) {
        file.read(
            buffer.reserveBytes(Disk.BLOCK_SIZE_BYTES).limit(Disk.BLOCK_SIZE_BYTES), position);
      }
      if (file.listMaskedPositions().size() == badPositions.size()) {
        return;
      }
    }
    metrics.rebuiltIndexes.increment();
    buildIndex(dataFile);
  }

  /**
   * Forgets the provisional index of a reclaimed file. Returns whether it had one. Never blocks.
   */
  public boolean removeProvisionalIndex(DataFile file) {
    return badPositionsByNumber.remove(file.name.number()) != null;
  }

  private void writeIndex(
      DataFile file, IndexBuilder builder, int dataBytes, Disk.OpenOption... options)
      throws IOException {
    writePartialIndex(file, builder, dataBytes, options);
    publishIndex(file.name.number());
    file.releaseIndexBuilder();
  }

  /** Queries the index of a file that may be incomplete. */
  public <T> T queryIndex(DataFile file, Query<FileIndex, T> query) throws IOException {
    try (var openFiles = new OpenFiles(directory)) {
      return queryIndex(file, openFiles, query);
    }
  }

  /** As {@link #queryIndex(DataFile, Query)}, but leaves the index file in {@code openFiles}. */
  public <T> T queryIndex(DataFile file, OpenFiles openFiles, Query<FileIndex, T> query)
      throws IOException {
    IndexBuilder builder = file.indexBuilder;
    if (builder != null) {
      synchronized (builder) {
        if (file.indexBuilder != null) {
          return query.queryIndex(builder);
        }
      }
    }
    return queryIndexFile(file, openFiles, query::queryIndex);
  }

  public <T> T queryIndexFile(DataFile file, Query<IndexFile, T> query) throws IOException {
    try (var openFiles = new OpenFiles(directory)) {
      return queryIndexFile(file, openFiles, query);
    }
  }

  private <T> T queryIndexFile(DataFile file, OpenFiles openFiles, Query<IndexFile, T> query)
      throws IOException {
    try {
      return runQuery(file, openFiles, query);
    } catch (MalformedDataException | NoSuchFileException e) {
      return repairAndQuery(file, openFiles, query);
    }
  }

  public Contents readContents(DataFile dataFile, AlignedBuffer buffer) throws IOException {
    try (BadSectorMaskingFile file =
        directory.openDataFile(dataFile.name, Disk.OpenOption.DIRECT)) {
      // The last write of a killed process can be readable without being durable.
      file.sync();
      ByteBuffer bytes = buffer.reserveBytes(Math.toIntExact(file.getSizeBytes()));
      int sizeBytes = bytes.hasRemaining() ? file.read(bytes, 0) : 0;
      return new Contents(
          Frame.parseFrames(bytes.slice(0, sizeBytes), dataFile.tag),
          sizeBytes,
          file.listMaskedPositions());
    } catch (NoSuchFileException e) {
      return new Contents(List.of(), 0, List.of());
    }
  }

  private <T> T runQuery(DataFile dataFile, OpenFiles openFiles, Query<IndexFile, T> query)
      throws IOException {
    long number = dataFile.name.number();
    FileType type =
        unpublishedNumbers.contains(number) || badPositionsByNumber.containsKey(number)
            ? FileType.PARTIAL_INDEX
            : FileType.INDEX;
    DiskFile file = openFiles.getFile(directory.getFilePath(number, type), /* direct= */ false);
    return query.queryIndex(new IndexFile(file, number));
  }

  /** The lock bounds the memory to one data file. Its previous holder may have done the repair. */
  private synchronized <T> T repairAndQuery(
      DataFile file, OpenFiles openFiles, Query<IndexFile, T> query) throws IOException {
    String path = directory.getFilePath(file.name.number(), FileType.INDEX);
    try {
      openFiles.close();
      return runQuery(file, openFiles, query);
    } catch (MalformedDataException | NoSuchFileException e) {
      LOGGER.warn("Rebuilding {}: {}", path, e.toString());
    }
    try {
      metrics.rebuiltIndexes.increment();
      buildIndex(file);
      openFiles.close();
      return runQuery(file, openFiles, query);
    } catch (MalformedDataException e) {
      throw new IOException("cannot use the rebuilt " + path + ": " + e.getMessage(), e);
    }
  }

  /** Writes the index from the frames of the data file. */
  public void buildIndex(DataFile file) throws IOException {
    try (var buffer = new AlignedBuffer(allocator);
        var builder = new IndexBuilder(allocator)) {
      Contents contents = readContents(file, buffer);
      List<Frame> frames = contents.frames;
      // A bulk file has no torn frame, and its last one may have holes.
      if (!file.isFinal() && !frames.isEmpty() && !frames.getLast().isIntact()) {
        // An earlier recovery may have discarded it. If not, its absence is detected as damage.
        frames = frames.subList(0, frames.size() - 1);
      }
      for (Frame frame : frames) {
        frame.chunks().stream().filter(Frame.Chunk::intact).forEach(builder::addChunk);
      }
      long number = file.name.number();
      file.hasRebuiltIndex = true;
      // Other queries may still read the previous provisional index.
      directory.deleteFile(number, FileType.PARTIAL_INDEX);
      if (!contents.badPositions.isEmpty()) {
        writeProvisionalIndex(file, builder, contents.sizeBytes, contents.badPositions);
        return;
      }
      writePartialIndex(file, builder, contents.sizeBytes);
      if (defersPublication) {
        unpublishedNumbers.add(number);
      } else {
        publishIndex(number);
      }
      badPositionsByNumber.remove(number);
    }
  }

  private void writePartialIndex(
      DataFile dataFile, IndexBuilder builder, int dataBytes, Disk.OpenOption... options)
      throws IOException {
    Disk.OpenOption[] allOptions =
        Stream.concat(Stream.of(options), Stream.of(Disk.OpenOption.CREATE))
            .toArray(Disk.OpenOption[]::new);
    long number = dataFile.name.number();
    List<Extent> extents = builder.listExtents(_ -> true);
    int sizeBytes = IndexFile.computeSizeBytes(extents);
    try (var buffer = new AlignedBuffer(allocator);
        DiskFile file = directory.openFile(number, FileType.PARTIAL_INDEX, allOptions)) {
      ByteBuffer contents = buffer.reserveBytes(sizeBytes).limit(sizeBytes);
      IndexFile.encodeIndex(number, dataBytes, builder, extents, contents);
      file.write(contents, 0);
      file.sync();
    }
    metrics.writtenBytes.add(sizeBytes);
  }

  private void publishIndex(long number) throws IOException {
    directory.changeFileType(number, FileType.PARTIAL_INDEX, FileType.INDEX);
  }
}
