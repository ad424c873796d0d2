package io.seglog.storage.recovery;

import io.seglog.protocol.MalformedDataException;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the inventory from the catalog, the index files and the log files after the checkpoint.
 * It ends with a new checkpoint, so no log file is appended to after a restart. Runs on a worker.
 */
public final class StoreRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRecovery.class);

  private final StoreContext context;
  private final StoreDirectory directory;
  private final Inventory inventory;
  private final long replayFileNumber;

  private StoreRecovery(StoreContext context, Catalog catalog) {
    this.context = context;
    directory = context.directory();
    inventory = new Inventory(catalog, context);
    replayFileNumber = catalog.replayFileNumber();
  }

  /**
   * Recovers the store, or creates it with {@code newSalt}.
   *
   * @throws MalformedDataException if damage makes it unknown which replicas the store holds
   */
  public static Inventory recoverInventory(StoreContext context, long newSalt) throws IOException {
    StoreDirectory directory = context.directory();
    directory.disk().createDirectory(directory.path());
    directory.disk().syncDirectory("");
    List<DataFileName> names = directory.listDataFiles();
    Optional<Catalog> catalog = Catalog.readFrom(directory);
    if (catalog.isEmpty() && !names.isEmpty()) {
      throw new MalformedDataException("data files exist, but the catalog is missing");
    }
    return new StoreRecovery(context, catalog.orElse(new Catalog(newSalt, 0, 0, 0, List.of())))
        .recoverFiles(names);
  }

  private Inventory recoverFiles(List<DataFileName> names) throws IOException {
    deleteOrphanFiles(names);
    names.forEach(inventory.files::addRecoveredFile);
    inventory.files.spareNumbers.addAll(directory.listFiles(FileType.SPARE));
    List<DataFile> files = inventory.files.getFiles();
    loadSpans(files.stream().filter(file -> !needsReplay(file)).toList());
    replayLog(files.stream().filter(this::needsReplay).toList());
    files.forEach(file -> file.checkpointed = true);
    for (Replica replica : inventory.listReplicas()) {
      if (!replica.published) {
        inventory.removeReplica(replica);
      }
    }
    inventory.takeCheckpoint(inventory.files.getNextNumber()).writeTo(directory);
    reportDamage();
    return inventory;
  }

  private boolean needsReplay(DataFile file) {
    return file.name.isLog() && file.name.number() >= replayFileNumber;
  }

  private void deleteOrphanFiles(List<DataFileName> names) throws IOException {
    for (FileType type : List.of(FileType.PARTIAL_PACK, FileType.PARTIAL_INDEX)) {
      for (long number : directory.listFiles(type)) {
        directory.deleteFile(number, type);
      }
    }
    Set<Long> indexNumbers = new TreeSet<>(directory.listFiles(FileType.INDEX));
    names.forEach(name -> indexNumbers.remove(name.number()));
    for (long number : indexNumbers) {
      directory.deleteFile(number, FileType.INDEX);
    }
  }

  private void loadSpans(List<DataFile> files) throws IOException {
    for (DataFile file : files) {
      List<Extent> extents =
          inventory.files.indexes.queryIndexFile(
              file,
              index -> {
                file.sizeBytes = index.getDataBytes();
                return inventory.listLiveExtents(index);
              });
      file.usage = DataFile.Usage.fromExtents(extents);
      extents.forEach(extent -> inventory.recordExtent(file, extent));
    }
    inventory.listReplicas().forEach(Replica::validateSpans);
  }

  private void replayLog(List<DataFile> files) throws IOException {
    var replay = new LogReplay(inventory, context.metrics());
    try (AlignedBuffer buffer = context.createBuffer()) {
      for (DataFile file : files) {
        IndexFiles.Contents contents = inventory.files.indexes.readContents(file, buffer);
        file.sizeBytes = contents.sizeBytes();
        file.indexBuilder = new IndexBuilder(context.environment().allocator());
        contents.frames().forEach(frame -> replay.addFrame(file, frame));
      }
      replay.finishReplay();
      for (DataFile file : files) {
        file.usage = inventory.files.indexes.finishIndex(file);
      }
    } finally {
      files.forEach(DataFile::releaseIndexBuilder);
    }
  }

  private void reportDamage() {
    long damagedCount =
        inventory.listReplicas().stream().filter(replica -> replica.damaged).count();
    if (damagedCount > 0) {
      context.metrics().damagedSegments.add(damagedCount);
      LOGGER.warn("Store {} has {} damaged replicas", directory.path(), damagedCount);
    }
  }
}
