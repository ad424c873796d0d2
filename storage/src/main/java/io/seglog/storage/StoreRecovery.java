package io.seglog.storage;

import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.Disk;
import io.seglog.runtime.DiskFile;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the inventory from the catalog, the index files and the log files after the checkpoint.
 * It ends with a new checkpoint, so no log file is appended to after a restart. Runs on a worker.
 */
final class StoreRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRecovery.class);

  /** Among the copies that start at one offset, the longest and then the newest is first. */
  private static final Comparator<Extent> EXTENT_PREFERENCE =
      Comparator.comparingLong((Extent extent) -> extent.baseOffset)
          .thenComparingInt(extent -> -extent.recordCount)
          .thenComparingLong(extent -> -extent.file.number);

  private final StoreContext context;
  private final StoreDirectory directory;
  private final AlignedBuffer buffer;
  private final Inventory inventory;
  private final long replayFileNumber;

  private StoreRecovery(StoreContext context, AlignedBuffer buffer, Catalog catalog) {
    this.context = context;
    this.buffer = buffer;
    directory = context.directory();
    inventory = new Inventory(catalog);
    replayFileNumber = catalog.replayFileNumber();
  }

  /**
   * Recovers the store, or creates it with {@code newSalt}.
   *
   * @throws MalformedDataException if damage makes it unknown which replicas the store holds
   */
  static Inventory recoverInventory(StoreContext context, long newSalt) throws IOException {
    StoreDirectory directory = context.directory();
    directory.disk().createDirectory(directory.path());
    directory.disk().syncDirectory("");
    List<DataFile> files = new ArrayList<>();
    for (FileType type : List.of(FileType.PACK, FileType.LOG)) {
      directory.listFiles(type).forEach(number -> files.add(new DataFile(number, type)));
    }
    Optional<Catalog> catalog = Catalog.readFrom(directory);
    if (catalog.isEmpty() && !files.isEmpty()) {
      throw new MalformedDataException("data files exist, but the catalog is missing");
    }
    try (AlignedBuffer buffer = context.createBuffer()) {
      return new StoreRecovery(
              context, buffer, catalog.orElse(new Catalog(newSalt, 0, 0, 0, List.of())))
          .recoverFiles(files);
    }
  }

  private Inventory recoverFiles(List<DataFile> files) throws IOException {
    deleteOrphanFiles(files);
    inventory.spareFileNumbers.addAll(directory.listFiles(FileType.SPARE));
    loadExtents(files.stream().filter(file -> !needsReplay(file)).toList());
    replayLog(files.stream().filter(this::needsReplay).toList());
    for (DataFile file : files) {
      inventory.nextFileNumber = Math.max(inventory.nextFileNumber, file.number + 1);
      inventory.checkpointedFiles.add(file);
    }
    for (Replica replica : List.copyOf(inventory.getReplicas())) {
      if (!replica.published) {
        inventory.removeReplica(replica);
      }
    }
    directory.syncEntries();
    inventory.toCatalog().writeTo(directory);
    reportDamage();
    return inventory;
  }

  private boolean needsReplay(DataFile file) {
    return file.type == FileType.LOG && file.number >= replayFileNumber;
  }

  private void deleteOrphanFiles(List<DataFile> files) throws IOException {
    for (FileType type : List.of(FileType.PARTIAL_PACK, FileType.PARTIAL_INDEX)) {
      for (long number : directory.listFiles(type)) {
        directory.deleteFile(number, type);
      }
    }
    Set<Long> indexNumbers = new TreeSet<>(directory.listFiles(FileType.INDEX));
    files.forEach(file -> indexNumbers.remove(file.number));
    for (long number : indexNumbers) {
      directory.deleteFile(number, FileType.INDEX);
    }
  }

  private void loadExtents(List<DataFile> files) throws IOException {
    Map<Long, List<Extent>> extentsBySegment = new HashMap<>();
    for (DataFile file : files) {
      for (Extent extent : readExtents(file)) {
        if (inventory.findReplica(extent.segmentNumber) != null) {
          extentsBySegment
              .computeIfAbsent(extent.segmentNumber, _ -> new ArrayList<>())
              .add(extent);
        }
      }
      file.markIndexed();
    }
    for (Replica replica : inventory.getReplicas()) {
      attachExtents(replica, extentsBySegment.getOrDefault(replica.number, new ArrayList<>()));
    }
  }

  /** Chooses one copy of each offset. An offset of the checkpoint that has none is damage. */
  private static void attachExtents(Replica replica, List<Extent> candidates) {
    candidates.sort(EXTENT_PREFERENCE);
    long nextOffset = replica.baseOffset;
    for (Extent extent : candidates) {
      if (extent.baseOffset >= nextOffset) {
        replica.damaged |= extent.baseOffset > nextOffset;
        replica.putExtent(extent);
        nextOffset = extent.getEndOffset();
      }
    }
    replica.damaged |= nextOffset != replica.endOffset;
  }

  private List<Extent> readExtents(DataFile file) throws IOException {
    try (DiskFile indexFile = directory.openFile(file.number, FileType.INDEX)) {
      return IndexFile.readExtents(indexFile, file);
    } catch (MalformedDataException | NoSuchFileException e) {
      LOGGER.warn(
          "Rebuilding {}: {}", directory.getFilePath(file.number, FileType.INDEX), e.toString());
      return rebuildIndex(file);
    }
  }

  private List<Extent> rebuildIndex(DataFile file) throws IOException {
    context.metrics().rebuiltIndexes.increment();
    List<Frame> frames = readFrames(file);
    if (file.type == FileType.LOG && !frames.isEmpty() && !frames.getLast().isIntact()) {
      // An earlier recovery may have discarded it. If not, its absence is detected as damage.
      frames.removeLast();
    }
    List<Extent> extents = file.addFrames(frames);
    IndexFile.writeIndex(context, file, extents);
    return extents;
  }

  private void replayLog(List<DataFile> files) throws IOException {
    var replay = new LogReplay(inventory, context.metrics());
    for (DataFile file : files) {
      readFrames(file).forEach(frame -> replay.addFrame(file, frame));
    }
    replay.finishReplay();
    for (DataFile file : files) {
      IndexFile.writeIndex(context, file, file.listLiveExtents());
      file.markIndexed();
    }
  }

  private List<Frame> readFrames(DataFile dataFile) throws IOException {
    try (DiskFile file =
        directory.openFile(dataFile.number, dataFile.type, Disk.OpenOption.DIRECT)) {
      // The last write of a killed process can be readable without being durable.
      file.sync();
      ByteBuffer contents = buffer.reserveBytes(Math.toIntExact(file.getSizeBytes()));
      dataFile.sizeBytes = contents.hasRemaining() ? file.read(contents, 0) : 0;
      return Frame.parseFrames(
          contents.slice(0, dataFile.sizeBytes), inventory.getFileTag(dataFile));
    }
  }

  private void reportDamage() {
    long damagedCount = inventory.getReplicas().stream().filter(replica -> replica.damaged).count();
    if (damagedCount > 0) {
      context.metrics().damagedSegments.add(damagedCount);
      LOGGER.warn("Store {} has {} damaged replicas", directory.path(), damagedCount);
    }
  }
}
