package io.seglog.storage.recovery;

import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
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
 * reads only the tail, unless the directory is a copy or the catalog lacks or contradicts them. It
 * ends with a new checkpoint, so no log file is appended to after a restart. Runs on a worker.
 */
public final class StoreRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRecovery.class);

  /** The result of a recovery, and the files that take its later checkpoints. */
  public record RecoveredStore(Inventory inventory, CatalogFiles catalogFiles) {}

  private final StoreContext context;
  private final StoreDirectory directory;
  private final Inventory inventory;
  private final long replayFileNumber;
  private final CopyDetector copyDetector;

  private StoreRecovery(StoreContext context, Catalog catalog, CopyDetector copyDetector) {
    this.context = context;
    this.copyDetector = copyDetector;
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
    var copyDetector = new CopyDetector(directory);
    copyDetector.checkFiles(CatalogFiles.listRootPaths(directory));
    if (copyDetector.isCopy()) {
      catalogFiles.allowAbsentPages();
    }
    Optional<CatalogFiles.Contents> storedContents = catalogFiles.readCatalog();
    if (storedContents.isEmpty() && !listing.dataFiles().isEmpty()) {
      throw new MalformedDataException("data files exist, but the catalog is missing");
    }
    var emptyCatalog = new Catalog(new Catalog.Header(newSalt, 0, 0, 0), List.of(), List.of());
    CatalogFiles.Contents contents =
        storedContents.orElse(new CatalogFiles.Contents(emptyCatalog, true, false));
    var recovery = new StoreRecovery(context, contents.catalog(), copyDetector);
    IndexFiles indexes = recovery.inventory.files.indexes;
    // A rebuilt index omits the chunks that its file lacks, so the next start would trust the file
    // unless the damage marks are durable. Without locations, each start validates all spans.
    if (contents.hasLocations()) {
      indexes.deferPublication();
    }
    catalogFiles.writeChanges(recovery.recoverFiles(listing, contents), true);
    indexes.publishDeferredIndexes();
    recovery.deleteOrphanFiles(listing);
    DataFiles files = recovery.inventory.files;
    files.firstRecyclableNumber = copyDetector.markAsOriginal(files.getNextNumber());
    recovery.reportDamage();
    return new RecoveredStore(recovery.inventory, catalogFiles);
  }

  /** Makes recoveries treat the store as a copy, until one has verified it. */
  public static void markAsCopy(StoreDirectory directory) throws IOException {
    new CopyDetector(directory).markAsCopy();
  }

  /** Returns whether a recovery would find a store, and not create one. */
  public static boolean hasStore(StoreDirectory directory) throws IOException {
    if (!directory.disk().isDirectory(directory.path())) {
      return false;
    }
    for (String path : CatalogFiles.listRootPaths(directory)) {
      if (directory.disk().exists(path)) {
        return true;
      }
    }
    return !directory.listFiles().dataFiles().isEmpty();
  }

  public static boolean isCopy(StoreDirectory directory) throws IOException {
    return directory.disk().exists(directory.path()) && new CopyDetector(directory).isCopy();
  }

  private CatalogFiles.Changes recoverFiles(
      StoreDirectory.Listing listing, CatalogFiles.Contents contents) throws IOException {
    detectCopy(listing, contents);
    deletePartialFiles(listing);
    if (copyDetector.isCopy()) {
      LOGGER.warn("Store {} was restored or copied; reading all of its batches", directory.path());
      if (contents.hasLocations()) {
        deletePackFilesAfterCheckpoint(listing);
      }
    }
    listing.dataFiles().forEach(inventory.files::addRecoveredFile);
    inventory.files.recoveredSpareNumbers.addAll(listing.getNumbers(FileType.SPARE));
    Map<Long, Catalog.FileState> unusedStates = new HashMap<>();
    contents.catalog().files().forEach(state -> unusedStates.put(state.number(), state));
    List<DataFile> files = inventory.files.getFiles();
    List<Long> indexNumbers = listing.getNumbers(FileType.INDEX);
    for (DataFile file : files) {
      Catalog.FileState state = unusedStates.remove(file.name.number());
      if (state != null) {
        file.restoreState(state);
      }
      if (file.name.isLog()
          && !needsReplay(file)
          && Collections.binarySearch(indexNumbers, file.name.number()) < 0) {
        inventory.files.indexes.buildIndex(file);
      }
      if (state == null && !needsReplay(file)) {
        loadIndex(file, !contents.hasLocations());
      }
    }
    if (!contents.hasLocations()) {
      inventory.validateSpans();
    }
    replayLog(files.stream().filter(this::needsReplay).toList());
    List<DataFile> suspectFiles = verifyFiles(contents);
    if (contents.hasLocations()) {
      verifySpans(contents.catalog(), suspectFiles);
    }
    files.forEach(file -> file.checkpointed = true);
    inventory.listReplicas(replica -> !replica.published).forEach(inventory::removeReplica);
    CatalogFiles.Changes changes = inventory.takeCheckpoint(inventory.files.getNextNumber());
    changes.deletedFileNumbers().addAll(unusedStates.keySet());
    return changes;
  }

  /** Precedes the replay, which adds spans in the log files from {@link #replayFileNumber} on. */
  private void detectCopy(StoreDirectory.Listing listing, CatalogFiles.Contents contents)
      throws IOException {
    List<Long> logNumbers = listing.getNumbers(FileType.LOG);
    copyDetector.checkFiles(
        logNumbers.stream()
            .filter(number -> number >= replayFileNumber)
            .map(number -> directory.getFilePath(number, FileType.LOG))
            .toList());
    if (contents.hasNewerFilePage()
        || inventory.hasSpanFrom(replayFileNumber)
        || !Collections.disjoint(Set.copyOf(listing.getNumbers(FileType.SPARE)), logNumbers)) {
      copyDetector.markAsCopy();
    }
  }

  /**
   * A pack file that covers a log file after the checkpoint is newer than the catalog. It can have
   * chunks of segment numbers and offsets that this store will use for other batches.
   */
  private void deletePackFilesAfterCheckpoint(StoreDirectory.Listing listing) throws IOException {
    for (DataFileName name : List.copyOf(listing.dataFiles())) {
      if (!name.isLog() && name.lastLogNumber() >= replayFileNumber) {
        directory.disk().deleteFile(directory.getDataFilePath(name));
        listing.dataFiles().remove(name);
      }
    }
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
    var verifier = new FileVerifier(context, inventory, copyDetector.isCopy());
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
   */
  private void verifySpans(Catalog catalog, List<DataFile> suspectFiles) throws IOException {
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
    if (copyDetector.isCopy()) {
      // Its file entries can be of several checkpoints, so they do not show which files are absent.
      verifier.addSuspectInterval(0, Long.MAX_VALUE);
    }
    verifier.markIncompleteReplicas();
  }

  private void replayLog(List<DataFile> files) throws IOException {
    var replay = new LogReplay(inventory, context.metrics());
    Map<DataFile, List<Long>> badPositionsByFile = new HashMap<>();
    try (AlignedBuffer buffer = context.createBuffer()) {
      for (int index = 0; index < files.size(); index++) {
        IndexFiles.Contents contents =
            inventory.files.indexes.readContents(files.get(index), buffer);
        // A rebuild would also omit the intact chunks of a damaged last frame.
        if (contents.frames().isEmpty() || contents.frames().getLast().isIntact()) {
          badPositionsByFile.put(files.get(index), contents.badPositions());
        }
        replayFirstFile(files.subList(index, files.size()), replay, contents);
      }
      replay.finishReplay();
      for (DataFile file : files) {
        file.usage = DataFile.Usage.fromExtents(file.getIndexBuilder().listExtents(_ -> true));
        List<Long> badPositions = badPositionsByFile.getOrDefault(file, List.of());
        // A rebuild must not restore a frame that was discarded as torn.
        if (!badPositions.isEmpty() && replay.isSynced(file, badPositions.getLast())) {
          inventory.files.indexes.finishProvisionalIndex(file, badPositions);
        } else {
          inventory.files.indexes.finishIndex(file);
        }
        inventory.files.markChanged(file);
      }
    } finally {
      files.forEach(DataFile::releaseIndexBuilder);
    }
  }

  private void replayFirstFile(List<DataFile> files, LogReplay replay, IndexFiles.Contents contents)
      throws IOException {
    DataFile file = files.getFirst();
    file.sizeBytes = contents.sizeBytes();
    // A page that is newer than the root can describe the complete file, of which this is a part.
    file.bulk = false;
    file.indexBuilder = new IndexBuilder(context.environment().allocator());
    int position = 0;
    for (Frame frame : contents.frames()) {
      if (copyDetector.isCopy() && !replay.canContinueWith(frame.header())) {
        truncateLog(files, position);
        return;
      }
      replay.addFrame(file, frame);
      position = frame.endPosition();
    }
  }

  /**
   * Ends the log at {@code position} of the first of {@code files}. A copy lacks the frames that
   * were written to a file after it was read; without the later ones, it equals an earlier copy.
   */
  private void truncateLog(List<DataFile> files, int position) throws IOException {
    LOGGER.warn(
        "Store {} lacks frames at position={} of log fileNumber={}; discarding the later ones",
        directory.path(),
        position,
        files.getFirst().name.number());
    for (int index = files.size() - 1; index >= 0; index--) {
      DataFile file = files.get(index);
      file.sizeBytes = index == 0 ? position : 0;
      try (DiskFile diskFile = directory.openDataFile(file.name)) {
        diskFile.truncate(file.sizeBytes);
        diskFile.sync();
      }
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
