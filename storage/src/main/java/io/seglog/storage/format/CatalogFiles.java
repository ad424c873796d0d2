package io.seglog.storage.format;

import static io.seglog.storage.format.PagedTable.KEYS_PER_PAGE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.MirroredFile;
import io.seglog.storage.format.Catalog.FileState;
import io.seglog.storage.format.Catalog.SegmentState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Stores the {@link Catalog} as a {@link PagedTable}, with the replicas in its even pages and the
 * data files in its odd pages. Used by one thread at a time; calls block.
 */
public final class CatalogFiles {
  private static final int VERSION = 4;

  /** The version of the pages, and the first one of a root that has pages. */
  private static final int PAGED_VERSION = 3;

  private static final int OLDEST_VERSION = 1;
  private static final int SEGMENT_PARITY = 0;
  private static final int FILE_PARITY = 1;

  /** Bounds the writes that one checkpoint adds after many deletes. */
  private static final int MAX_PAGES_PER_CHECKPOINT = 4;

  /**
   * A catalog as it was read.
   *
   * @param hasLocations false for versions 1 and 2, which have neither spans nor file states
   * @param hasNewerFilePage whether a checkpoint after that of the root wrote a page of data files
   */
  public record Contents(Catalog catalog, boolean hasLocations, boolean hasNewerFilePage) {}

  /** The difference between two checkpoints. */
  public record Changes(
      Catalog updates, List<Long> deletedSegmentNumbers, List<Long> deletedFileNumbers) {}

  /** A set of pages, which tells the replicas and data files that they hold. */
  public record PageSet(Set<Long> pageNumbers) {
    public static final PageSet EMPTY = new PageSet(Set.of());

    public boolean containsSegment(long segmentNumber) {
      return pageNumbers.contains(computeKey(segmentNumber, SEGMENT_PARITY) / KEYS_PER_PAGE);
    }

    public boolean containsFile(long fileNumber) {
      return pageNumbers.contains(computeKey(fileNumber, FILE_PARITY) / KEYS_PER_PAGE);
    }
  }

  private final StoreDirectory directory;
  private final PagedTable table;
  private final long maxIdleBytes;

  /** That of the last root that {@link #writeChanges} wrote. */
  private long replayFileNumber;

  /** {@code maxIdleBytes} limits the unchanged entries that each checkpoint writes again. */
  public CatalogFiles(StoreDirectory directory, StoreDirectory.Listing listing, long maxIdleBytes) {
    this.directory = directory;
    this.maxIdleBytes = maxIdleBytes;
    table =
        new PagedTable(
            directory,
            PAGED_VERSION,
            listing.getNumbers(StoreDirectory.FileType.CATALOG),
            this::encodeFirstEntry);
  }

  /**
   * Returns the catalog, or nothing if none exists. Precedes the first write.
   *
   * @throws MalformedDataException if both copies of one of its files are damaged
   */
  public Optional<Contents> readCatalog() throws IOException {
    Optional<AtomicFile.Contents> root = getRootFile(directory).readContents(OLDEST_VERSION);
    return root.isEmpty() ? Optional.empty() : Optional.of(parseRoot(root.get()));
  }

  public static List<String> listRootPaths(StoreDirectory directory) {
    return getRootFile(directory).listPaths();
  }

  /**
   * Makes {@link #readCatalog} treat an absent page as empty. A backup lacks the pages that were
   * created after it listed the directory, or removed before it read them.
   */
  public void allowAbsentPages() {
    table.allowAbsentPages();
  }

  /** Reads the pages that {@code root} lists. */
  public Contents parseRoot(AtomicFile.Contents root) throws IOException {
    ByteBuf buffer = Unpooled.wrappedBuffer(root.payload());
    List<SegmentState> segments = new ArrayList<>();
    List<FileState> files = new ArrayList<>();
    List<Long> pageReplayNumbers = new ArrayList<>();
    try {
      var catalog = new Catalog(Catalog.Header.readFrom(buffer), segments, files);
      if (root.version() >= PAGED_VERSION) {
        table.loadEntries(
            buffer,
            (key, value) -> {
              if (key / KEYS_PER_PAGE % 2 == SEGMENT_PARITY) {
                segments.add(SegmentState.readFrom(value));
              } else {
                files.add(FileState.readFrom(value));
              }
            },
            (key, value) -> {
              if (key / KEYS_PER_PAGE % 2 != SEGMENT_PARITY
                  && value.readableBytes() > FileState.SIZE_BYTES) {
                pageReplayNumbers.add(value.skipBytes(FileState.SIZE_BYTES).readLong());
              }
            });
      }
      while (buffer.isReadable()) {
        segments.add(SegmentState.readFrom(buffer.readSlice(SegmentState.FIXED_BYTES)));
      }
      return new Contents(
          catalog,
          root.version() >= PAGED_VERSION,
          pageReplayNumbers.stream()
              .anyMatch(number -> number > catalog.header().replayFileNumber()));
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException("the catalog has an invalid entry: " + e.getMessage());
    }
  }

  /**
   * Makes {@code changes} durable, and returns the bytes written. No call may follow a failed one.
   *
   * @param flushesAll whether to shrink the root at once, however long that takes
   */
  public long writeChanges(Changes changes, boolean flushesAll) throws IOException {
    Map<Long, byte[]> entries = new HashMap<>();
    for (SegmentState state : changes.updates.segments()) {
      entries.put(computeKey(state.segmentNumber(), SEGMENT_PARITY), encodeBytes(state::writeTo));
    }
    for (FileState state : changes.updates.files()) {
      entries.put(computeKey(state.number(), FILE_PARITY), encodeBytes(state::writeTo));
    }
    for (long number : changes.deletedSegmentNumbers) {
      entries.put(computeKey(number, SEGMENT_PARITY), PagedTable.TOMBSTONE);
    }
    for (long number : changes.deletedFileNumbers) {
      entries.put(computeKey(number, FILE_PARITY), PagedTable.TOMBSTONE);
    }
    entries.forEach(table::putEntry);
    byte[] root =
        encodeBytes(buffer -> {
          changes.updates.header().writeTo(buffer);
          table.encodeRoot(buffer);
        });
    directory.syncEntries();
    MirroredFile rootFile = getRootFile(directory);
    rootFile.writePayload(root);
    replayFileNumber = changes.updates.header().replayFileNumber();
    long pageBytes =
        flushesAll
            ? table.flushPages(Set.of(), maxIdleBytes, Integer.MAX_VALUE)
            : table.flushPages(entries.keySet(), maxIdleBytes, MAX_PAGES_PER_CHECKPOINT);
    long writtenBytes = rootFile.listPaths().size() * (root.length + pageBytes);
    if (flushesAll && pageBytes > 0) {
      var header = new Catalog(changes.updates.header(), List.of(), List.of());
      writtenBytes += writeChanges(new Changes(header, List.of(), List.of()), false);
    }
    return writtenBytes;
  }

  /** Returns the pages of which {@link #writeChanges} found no intact copy. */
  public PageSet getDamagedPages() {
    return new PageSet(table.getDamagedPageNumbers());
  }

  /**
   * Replaces the damaged ones among {@code pages}, and returns the bytes written. The preceding
   * {@link #writeChanges} must have received every entry of {@code pages}.
   */
  public long rebuildPages(PageSet pages) throws IOException {
    long pageBytes = 0;
    for (long pageNumber : new TreeSet<>(pages.pageNumbers)) {
      pageBytes += table.rebuildPage(pageNumber);
    }
    return getRootFile(directory).listPaths().size() * pageBytes;
  }

  /**
   * Appends {@link #replayFileNumber} to the first entry of a page of data files, because no other
   * field shows that a later checkpoint removed entries. Earlier releases ignore these bytes.
   */
  private byte[] encodeFirstEntry(long key, byte[] value) {
    if (key / KEYS_PER_PAGE % 2 == SEGMENT_PARITY) {
      return value;
    }
    // An entry without a tail checksum is padded with zeros, which are FileTail.NO_CHECKSUM.
    return encodeBytes(buffer ->
        buffer.writeBytes(Arrays.copyOf(value, FileState.SIZE_BYTES)).writeLong(replayFileNumber));
  }

  private static MirroredFile getRootFile(StoreDirectory directory) {
    return new MirroredFile(directory.disk(), directory.path() + "/catalog", VERSION);
  }

  private static long computeKey(long number, int parity) {
    return (2 * (number / KEYS_PER_PAGE) + parity) * KEYS_PER_PAGE + number % KEYS_PER_PAGE;
  }

  private static byte[] encodeBytes(Consumer<ByteBuf> encoder) {
    ByteBuf buffer = Unpooled.buffer();
    encoder.accept(buffer);
    return ByteBufUtil.getBytes(buffer);
  }
}
