package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.disk.MirroredFile;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable map from numbers to bytes, whose update costs time in proportion to the changes. Page
 * files hold consecutive keys. A root, which the caller stores, lists the pages and holds the
 * entries that override them. Used by one thread at a time; calls block.
 *
 * <p>A page only ever receives entries of the durable root, so that root gives the same map with
 * the old and the new page. Only a copy of a running store can have a page of a later root.
 */
final class PagedTable {
  static final int KEYS_PER_PAGE = 4096;

  /** The value that deletes a key. */
  static final byte[] TOMBSTONE = new byte[0];

  private static final Logger LOG = LoggerFactory.getLogger(PagedTable.class);
  private static final int ENTRY_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final StoreDirectory directory;
  private final int version;
  private final BiFunction<Long, byte[], byte[]> firstEntryEncoder;
  private final SortedSet<Long> pageNumbers = new TreeSet<>();
  private final SortedSet<Long> unlistedPageNumbers = new TreeSet<>();
  private final SortedSet<Long> damagedPageNumbers = new TreeSet<>();
  private final NavigableMap<Long, byte[]> rootEntries = new TreeMap<>();
  private boolean allowsAbsentPages;

  /** {@code firstEntryEncoder} maps the first key and value of a page to the value to write. */
  PagedTable(
      StoreDirectory directory,
      int version,
      List<Long> existingPageNumbers,
      BiFunction<Long, byte[], byte[]> firstEntryEncoder) {
    this.directory = directory;
    this.version = version;
    this.firstEntryEncoder = firstEntryEncoder;
    unlistedPageNumbers.addAll(existingPageNumbers);
  }

  void allowAbsentPages() {
    allowsAbsentPages = true;
  }

  /**
   * Consumes {@code root}, and passes each key and value of the map to {@code visitor}.
   *
   * @param pageEntryVisitor gets each entry of a page, even one that the root overrides
   */
  void loadEntries(
      ByteBuf root, BiConsumer<Long, ByteBuf> visitor, BiConsumer<Long, ByteBuf> pageEntryVisitor)
      throws IOException {
    for (int remainingCount = root.readInt(); remainingCount > 0; remainingCount--) {
      pageNumbers.add(root.readLong());
    }
    if (allowsAbsentPages && pageNumbers.retainAll(unlistedPageNumbers)) {
      LOG.warn("Store {} lacks catalog pages; opening it without their entries", directory.path());
    }
    unlistedPageNumbers.removeAll(pageNumbers);
    readEntries(root, (key, value) -> rootEntries.put(key, ByteBufUtil.getBytes(value)));
    for (long pageNumber : pageNumbers) {
      Map<Long, byte[]> overrides = getRootEntries(pageNumber);
      readEntries(
          readPage(pageNumber),
          (key, value) -> {
            if (key / KEYS_PER_PAGE != pageNumber) {
              throw new MalformedDataException(
                  "catalog pageNumber=%d has key=%d of another page".formatted(pageNumber, key));
            }
            pageEntryVisitor.accept(key, value.duplicate());
            if (!overrides.containsKey(key)) {
              visitor.accept(key, value);
            }
          });
    }
    rootEntries.forEach((key, value) -> {
      if (value.length > 0) {
        visitor.accept(key, Unpooled.wrappedBuffer(value));
      }
    });
  }

  /** Changes the map in memory. The next root makes the change durable. */
  void putEntry(long key, byte[] value) {
    if (value.length == 0 && !pageNumbers.contains(key / KEYS_PER_PAGE)) {
      rootEntries.remove(key);
    } else {
      rootEntries.put(key, value);
    }
  }

  void encodeRoot(ByteBuf root) {
    root.writeInt(pageNumbers.size());
    pageNumbers.forEach(root::writeLong);
    writeEntries(rootEntries, root);
  }

  /**
   * Moves entries to their pages until at most {@code maxIdleBytes} remain that are not among
   * {@code busyKeys}. The root of the current map must be durable. Returns the bytes written.
   */
  long flushPages(Set<Long> busyKeys, long maxIdleBytes, int maxPageCount) throws IOException {
    deleteUnlistedPages();
    Map<Long, Long> idleBytesByPage = new TreeMap<>();
    rootEntries.forEach((key, value) -> {
      if (!busyKeys.contains(key) && !damagedPageNumbers.contains(key / KEYS_PER_PAGE)) {
        idleBytesByPage.merge(
            key / KEYS_PER_PAGE, (long) ENTRY_HEADER_BYTES + value.length, Long::sum);
      }
    });
    long idleBytes = idleBytesByPage.values().stream().mapToLong(Long::longValue).sum();
    long writtenBytes = 0;
    for (Map.Entry<Long, Long> page :
        idleBytesByPage.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(maxPageCount)
            .toList()) {
      if (idleBytes > maxIdleBytes) {
        idleBytes -= page.getValue();
        writtenBytes += flushPage(page.getKey());
      }
    }
    return writtenBytes;
  }

  /** Returns the pages that a flush could not read. Their changes stay in the root. */
  Set<Long> getDamagedPageNumbers() {
    return Set.copyOf(damagedPageNumbers);
  }

  /**
   * Replaces the page if it is damaged, and returns the bytes written. The durable root must hold
   * every entry of that page.
   */
  int rebuildPage(long pageNumber) throws IOException {
    return damagedPageNumbers.remove(pageNumber) ? writePage(pageNumber, new TreeMap<>()) : 0;
  }

  private int flushPage(long pageNumber) throws IOException {
    SortedMap<Long, byte[]> entries = new TreeMap<>();
    if (pageNumbers.contains(pageNumber)) {
      try {
        readEntries(
            readPage(pageNumber), (key, value) -> entries.put(key, ByteBufUtil.getBytes(value)));
      } catch (IOException | MalformedDataException e) {
        LOG.warn("Catalog page {} will be rebuilt from memory: {}", pageNumber, e.getMessage());
        damagedPageNumbers.add(pageNumber);
        return 0;
      }
    }
    return writePage(pageNumber, entries);
  }

  /** Moves the root's entries of the page to {@code entries}, and stores these as the page. */
  private int writePage(long pageNumber, SortedMap<Long, byte[]> entries) throws IOException {
    entries.putAll(getRootEntries(pageNumber));
    entries.values().removeIf(value -> value.length == 0);
    getRootEntries(pageNumber).clear();
    if (entries.isEmpty()) {
      pageNumbers.remove(pageNumber);
      unlistedPageNumbers.add(pageNumber);
      return 0;
    }
    entries.compute(entries.firstKey(), firstEntryEncoder);
    ByteBuf page = Unpooled.buffer();
    writeEntries(entries, page);
    getPageFile(pageNumber).writePayload(ByteBufUtil.getBytes(page));
    pageNumbers.add(pageNumber);
    return page.readableBytes();
  }

  private void deleteUnlistedPages() throws IOException {
    for (long pageNumber : unlistedPageNumbers) {
      for (String path : getPageFile(pageNumber).listPaths()) {
        directory.disk().deleteFile(path);
      }
    }
    unlistedPageNumbers.clear();
  }

  private Map<Long, byte[]> getRootEntries(long pageNumber) {
    return rootEntries.subMap(pageNumber * KEYS_PER_PAGE, (pageNumber + 1) * KEYS_PER_PAGE);
  }

  private ByteBuf readPage(long pageNumber) throws IOException {
    MirroredFile file = getPageFile(pageNumber);
    return Unpooled.wrappedBuffer(
        file.readAndRepairPayload(version)
            .orElseThrow(() -> new MalformedDataException("file " + file.path() + " is missing")));
  }

  private MirroredFile getPageFile(long pageNumber) {
    return new MirroredFile(
        directory.disk(), directory.getFilePath(pageNumber, FileType.CATALOG), version);
  }

  private static void readEntries(ByteBuf buffer, BiConsumer<Long, ByteBuf> visitor) {
    while (buffer.isReadable()) {
      visitor.accept(buffer.readLong(), buffer.readSlice(buffer.readInt()));
    }
  }

  private static void writeEntries(Map<Long, byte[]> entries, ByteBuf buffer) {
    entries.forEach((key, value) -> buffer.writeLong(key).writeInt(value.length).writeBytes(value));
  }
}
