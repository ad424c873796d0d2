package io.seglog.storage.inventory;

import io.netty.buffer.ByteBufAllocator;
import io.seglog.protocol.Searches;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.IndexBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The data files of a store in log order. They cover disjoint intervals of log file numbers, and a
 * pack file replaces consecutive files. A log file number therefore locates a batch for its whole
 * life, however often the cleaner moves it.
 */
public final class DataFiles {
  public final SpareFiles spareFiles = new SpareFiles();

  /**
   * The spare files that recovery found, which must be deleted: one that was recycled during a
   * backup has frames with the tag of a file number that is used again.
   */
  public final Deque<Long> recoveredSpareNumbers = new ArrayDeque<>();

  /** Files that no new read uses, and that are not yet reclaimed. */
  public final List<DataFile> unusedFiles = new ArrayList<>();

  public final IndexFiles indexes;
  public long tickCount;

  /** Earlier log files may be from a backup, and have frames like a recovered spare file. */
  public long firstRecyclableNumber;

  private final List<DataFile> files = new ArrayList<>();
  private final List<DataFile> changedFiles = new ArrayList<>();
  private final long salt;
  private final ByteBufAllocator allocator;
  private long nextNumber;

  DataFiles(long salt, long nextNumber, StoreContext context) {
    allocator = context.environment().allocator();
    indexes = new IndexFiles(context.directory(), allocator, context.metrics());
    this.salt = salt;
    this.nextNumber = nextNumber;
  }

  /** Returns a view that the caller must not change. */
  public List<DataFile> getFiles() {
    return files;
  }

  public long getNextNumber() {
    return nextNumber;
  }

  /** Adds the next result of a directory listing. */
  public void addRecoveredFile(DataFileName name) {
    nextNumber = Math.max(nextNumber, name.number() + 1);
    boolean replaced =
        !files.isEmpty() && name.lastLogNumber() <= files.getLast().name.lastLogNumber();
    (replaced ? unusedFiles : files).add(new DataFile(name, salt + name.number()));
  }

  public DataFile addLogFile() {
    files.add(allocateFile(FileType.LOG, nextNumber, nextNumber));
    return files.getLast();
  }

  /** Returns a pack file for the consecutive {@code sources}, which is not yet in the list. */
  public DataFile allocatePackFile(List<DataFile> sources) {
    return allocateFile(
        FileType.PACK,
        sources.getFirst().name.firstLogNumber(),
        sources.getLast().name.lastLogNumber());
  }

  /** Returns the state of frames that continue {@code logFile} under another tag. Thread-safe. */
  public DataFile createSupplement(DataFile logFile) {
    var supplement = new DataFile(logFile.name, ~logFile.tag);
    supplement.indexBuilder = new IndexBuilder(allocator);
    supplement.sizeBytes = logFile.sizeBytes;
    supplement.tailChecksum = logFile.tailChecksum;
    return supplement;
  }

  /** Substitutes {@code packFile} for the files that it covers. */
  public void addPackFile(DataFile packFile) {
    removeFiles(packFile.name).add(packFile);
    markChanged(packFile);
  }

  /** Removes a file that has no live extent, unless a pack file has replaced it. */
  public void removeEmptyFile(DataFile file) {
    if (findFiles(file.name.firstLogNumber(), file.name.lastLogNumber()).contains(file)) {
      removeFiles(file.name);
    }
  }

  /** Returns a view of the files that cover part of an inclusive interval of log file numbers. */
  public List<DataFile> findFiles(long firstLogNumber, long lastLogNumber) {
    return files.subList(
        Searches.findFirstIndex(
            files.size(), i -> files.get(i).name.lastLogNumber() >= firstLogNumber),
        Searches.findFirstIndex(
            files.size(), i -> files.get(i).name.firstLogNumber() > lastLogNumber));
  }

  /** Divides the size of a deleted span among the files that may hold it. */
  void recordDeletedSpan(Span span) {
    List<DataFile> candidates = findFiles(span.firstLogNumber, span.lastLogNumber);
    for (DataFile file : candidates) {
      file.uncountedDeletedBytes += Math.ceilDiv(span.sizeBytes, candidates.size());
      file.lastDeleteTick = tickCount;
      markChanged(file);
    }
  }

  /** Includes the state of {@code file} in the next checkpoint, if it is checkpointed by then. */
  public void markChanged(DataFile file) {
    if (!file.changed) {
      file.changed = true;
      changedFiles.add(file);
    }
  }

  /** Moves the changes since the previous call to {@code changes}. */
  void collectChanges(CatalogFiles.Changes changes) {
    for (DataFile file : changedFiles) {
      file.changed = false;
      if (file.removed) {
        changes.deletedFileNumbers().add(file.name.number());
      } else if (file.checkpointed) {
        changes.updates().files().add(file.toState());
      }
    }
    changedFiles.clear();
  }

  private DataFile allocateFile(FileType type, long firstLogNumber, long lastLogNumber) {
    var name = new DataFileName(nextNumber++, type, firstLogNumber, lastLogNumber);
    var file = new DataFile(name, salt + name.number());
    file.indexBuilder = new IndexBuilder(allocator);
    return file;
  }

  private List<DataFile> removeFiles(DataFileName cover) {
    List<DataFile> coveredFiles = findFiles(cover.firstLogNumber(), cover.lastLogNumber());
    unusedFiles.addAll(coveredFiles);
    for (DataFile file : coveredFiles) {
      file.removed = true;
      markChanged(file);
    }
    coveredFiles.clear();
    return coveredFiles;
  }
}
