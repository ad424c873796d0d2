package io.seglog.storage.recovery;

import io.seglog.protocol.MalformedDataException;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.SpanVerifier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the inventory from the catalog and the log files after the checkpoint. Of other files it
 * reads only the tail, unless the catalog lacks or contradicts them. It ends with a new checkpoint,
 * so no log file is appended to after a restart. Runs on a worker.
 */
public final class StoreRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRecovery.class);

  /** The result of a recovery, and the files that take its later checkpoints. */
  public record RecoveredStore(Inventory inventory, CatalogFiles catalogFiles) {}

  private final StoreContext context;
  private final StoreDirectory directory;
  private final Inventory inventory;
  private final long replayFileNumber;

  private StoreRecovery(StoreContext context, Catalog catalog) {
    this.context = context;
    directory = context.directory();
    inventory = new Inventory(catalog, context);
    replayFileNumber = catalog.header().replayFileNumber();
  }

  /**
   * Recovers the store, or creates it with {@code newSalt}.
   *
   * @throws MalformedDataException if damage makes it unknown which replicas the store holds
   */
  public static RecoveredStore recoverStore(StoreContext context, long newSalt) throws IOException {
    StoreDirectory directory = context.directory();
    directory.disk().createDirectory(directory.path());
    directory.disk().syncDirectory("");
    StoreDirectory.Listing listing = directory.listFiles();
    var catalogFiles =
        new CatalogFiles(directory, listing, context.limits().getMaxIdleCatalogBytes());
    Optional<CatalogFiles.Contents> storedContents = catalogFiles.readCatalog();
    if (storedContents.isEmpty() && !listing.dataFiles().isEmpty()) {
      throw new MalformedDataException("data files exist, but the catalog is missing");
    }
    var emptyCatalog = new Catalog(new Catalog.Header(newSalt, 0, 0, 0), List.of(), List.of());
    CatalogFiles.Contents contents =
        storedContents.orElse(new CatalogFiles.Contents(emptyCatalog, true, false));
    var recovery = new StoreRecovery(context, contents.catalog());
    IndexFiles indexes = recovery.inventory.files.indexes;
    // A rebuilt index omits the chunks that its file lacks, so the next start would trust the file
    // unless the damage marks are durable. Without locations, each start validates all spans.
    if (contents.hasLocations()) {
      indexes.deferPublication();
    }
    catalogFiles.writeChanges(recovery.recoverFiles(listing, contents), true);
    indexes.publishDeferredIndexes();
    recovery.deleteOrphanFiles(listing);
    recovery.reportDamage();
    return new RecoveredStore(recovery.inventory, catalogFiles);
  }

  private CatalogFiles.Changes recoverFiles(
      StoreDirectory.Listing listing, CatalogFiles.Contents contents) throws IOException {
    deletePartialFiles(listing);
    listing.dataFiles().forEach(inventory.files::addRecoveredFile);
    inventory.files.recoveredSpareNumbers.addAll(listing.getNumbers(FileType.SPARE));
    Map<Long, Catalog.FileState> unusedStates = new HashMap<>();
    contents.catalog().files().forEach(state -> unusedStates.put(state.number(), state));
    List<DataFile> files = inventory.files.getFiles();
    List<Long> indexNumbers = listing.getNumbers(FileType.INDEX);
    for (DataFile file : files) {
      if (file.name.isLog()
          && !needsReplay(file)
          && Collections.binarySearch(indexNumbers, file.name.number()) < 0) {
        inventory.files.indexes.buildIndex(file);
      }
      Catalog.FileState state = unusedStates.remove(file.name.number());
      if (state != null) {
        file.restoreState(state);
      } else if (!needsReplay(file)) {
        loadIndex(file, !contents.hasLocations());
      }
    }
    if (!contents.hasLocations()) {
      inventory.validateSpans();
    }
    // Precedes the replay, which adds spans in the log files from replayFileNumber on.
    boolean hasNewerPage = contents.hasNewerFilePage() || inventory.hasSpanFrom(replayFileNumber);
    replayLog(files.stream().filter(this::needsReplay).toList());
    List<DataFile> suspectFiles = verifyFiles(contents);
    if (contents.hasLocations()) {
      verifySpans(contents.catalog(), suspectFiles, hasNewerPage);
    }
    files.forEach(file -> file.checkpointed = true);
    inventory.listReplicas(replica -> !replica.published).forEach(inventory::removeReplica);
    CatalogFiles.Changes changes = inventory.takeCheckpoint(inventory.files.getNextNumber());
    changes.deletedFileNumbers().addAll(unusedStates.keySet());
    return changes;
  }

  private boolean needsReplay(DataFile file) {
    return file.name.isLog() && file.name.number() >= replayFileNumber;
  }

  private void deletePartialFiles(StoreDirectory.Listing listing) throws IOException {
    for (FileType type : List.of(FileType.PARTIAL_PACK, FileType.PARTIAL_INDEX)) {
      for (long number : listing.getNumbers(type)) {
        directory.deleteFile(number, type);
      }
    }
  }

  private void deleteOrphanFiles(StoreDirectory.Listing listing) throws IOException {
    Set<Long> indexNumbers = new LinkedHashSet<>(listing.getNumbers(FileType.INDEX));
    listing.dataFiles().forEach(name -> indexNumbers.remove(name.number()));
    for (long number : indexNumbers) {
      directory.deleteFile(number, FileType.INDEX);
    }
  }

  private void loadIndex(DataFile file, boolean buildsSpans) throws IOException {
    List<Extent> extents =
        inventory.files.indexes.queryIndexFile(
            file,
            index -> {
              file.sizeBytes = index.getDataBytes();
              return inventory.listLiveExtents(index);
            });
    file.usage = DataFile.Usage.fromExtents(extents);
    file.hasUnpunchedGarbage = !file.name.isLog();
    inventory.files.markChanged(file);
    if (buildsSpans) {
      extents.forEach(extent -> inventory.recordExtent(file, extent));
    }
  }

  /** Compares the data files with their indexes. Returns those whose indexes may lack batches. */
  private List<DataFile> verifyFiles(CatalogFiles.Contents contents) throws IOException {
    var verifier = new FileVerifier(context, inventory);
    Set<Long> catalogedNumbers = new HashSet<>();
    contents.catalog().files().forEach(state -> catalogedNumbers.add(state.number()));
    List<DataFile> suspectFiles = new ArrayList<>();
    for (DataFile file : inventory.files.getFiles()) {
      boolean isRecent = contents.hasLocations() && !catalogedNumbers.contains(file.name.number());
      if (needsReplay(file)) {
        verifier.updateTailChecksum(file);
      } else if (verifier.verifyFile(file, isRecent) || isRecent || file.hasRebuiltIndex) {
        suspectFiles.add(file);
      }
    }
    return suspectFiles;
  }

  /**
   * Marks the replicas that have batches in an absent or incomplete file. A file that is absent
   * because it was reclaimed after the checkpoint has no batch of an existing replica.
   *
   * @param hasNewerPage whether a catalog page is newer than the root. The file entries then do not
   *     show which files are absent, so all spans are verified.
   */
  private void verifySpans(Catalog catalog, List<DataFile> suspectFiles, boolean hasNewerPage)
      throws IOException {
    var verifier = new SpanVerifier(inventory);
    List<Catalog.FileState> states =
        catalog.files().stream()
            .sorted(Comparator.comparingLong(Catalog.FileState::firstLogNumber))
            .toList();
    // The catalog has no entries for the log files that its own checkpoint covers.
    long uncatalogedLogNumber = 0;
    for (int index = 0; index < states.size(); index++) {
      Catalog.FileState state = states.get(index);
      List<DataFile> covers =
          inventory.files.findFiles(state.firstLogNumber(), state.firstLogNumber());
      if (covers.isEmpty() || covers.getFirst().name.number() < state.number()) {
        long nextLogNumber =
            index + 1 < states.size() ? states.get(index + 1).firstLogNumber() : replayFileNumber;
        verifier.addSuspectInterval(
            state.firstLogNumber(), Math.max(state.firstLogNumber(), nextLogNumber - 1));
      } else if (covers.getFirst().name.number() == state.number()) {
        uncatalogedLogNumber = covers.getFirst().name.lastLogNumber() + 1;
      }
    }
    verifier.addSuspectInterval(uncatalogedLogNumber, replayFileNumber - 1);
    for (DataFile file : suspectFiles) {
      verifier.addSuspectInterval(file.name.firstLogNumber(), file.name.lastLogNumber());
    }
    if (hasNewerPage) {
      LOGGER.warn(
          "Store {} has a catalog page that is newer than its root; verifying all spans",
          directory.path());
      verifier.addSuspectInterval(0, Long.MAX_VALUE);
    }
    verifier.markIncompleteReplicas();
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
        file.usage = DataFile.Usage.fromExtents(file.getIndexBuilder().listExtents(_ -> true));
        inventory.files.indexes.finishIndex(file);
        inventory.files.markChanged(file);
      }
    } finally {
      files.forEach(DataFile::releaseIndexBuilder);
    }
  }

  private void reportDamage() {
    long damagedCount = inventory.listReplicas(replica -> replica.damaged).size();
    if (damagedCount > 0) {
      context.metrics().damagedSegments.add(damagedCount);
      LOGGER.warn("Store {} has {} damaged replicas", directory.path(), damagedCount);
    }
  }
}
