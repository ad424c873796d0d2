package io.seglog.storage.space;

import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.FileIndex;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.log.BatchSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the live batches of consecutive data files into one pack file, sorted by segment and
 * offset. It takes them from the tail cache, or else loads them first. Its steps run on one worker,
 * and each is short so that the cleaner can pace them.
 */
final class PackWriter {
  final DataFile packFile;
  final List<DataFile> sources;

  private final StoreContext context;
  private final Inventory inventory;
  private final AlignedBuffer sortBuffer;
  private final AlignedBuffer transferBuffer;
  private @Nullable ExtentLoader loader;
  private @Nullable ExtentWriter extentWriter;
  private @Nullable DiskFile output;

  PackWriter(
      StoreContext context,
      Inventory inventory,
      DataFile packFile,
      List<DataFile> sources,
      AlignedBuffer sortBuffer,
      AlignedBuffer transferBuffer) {
    this.context = context;
    this.inventory = inventory;
    this.packFile = packFile;
    this.sources = sources;
    this.sortBuffer = sortBuffer;
    this.transferBuffer = transferBuffer;
  }

  /**
   * Selects the extents of the existing replicas. Precedes the first step.
   *
   * @param cachedPages holds all batches of the sources, if they are cached
   */
  void planPack(@Nullable BatchSource cachedPages) throws IOException {
    IndexFiles indexes = inventory.files.indexes;
    List<SourceExtent> extents = new ArrayList<>();
    CachedChunks cachedChunks =
        cachedPages == null ? null : listCachedExtents(cachedPages, extents);
    if (cachedChunks == null) {
      extents.clear();
      for (DataFile file : sources) {
        indexes.finishIndex(file);
        extents.addAll(indexes.queryIndexFile(file, index -> listLiveExtents(file, index)));
      }
    }
    SourceExtent.sortExtents(extents);
    SortSource source = cachedChunks;
    if (source == null) {
      loader = new ExtentLoader(context, indexes, extents, sortBuffer, transferBuffer);
      source = loader;
    }
    extentWriter = new ExtentWriter(source, extents, context.metrics());
  }

  /** Returns about how many bytes of batches the pack file still lacks. Called between steps. */
  long estimateRemainingBytes() {
    return sources.stream().mapToLong(file -> file.usage.sizeBytes()).sum() - packFile.sizeBytes;
  }

  /** Returns the segments with unreadable chunks in {@code source}, which the pack file omits. */
  Set<Long> getDamagedSegmentNumbers(DataFile source) {
    return loader == null ? Set.of() : loader.damagedSegmentsByFile.getOrDefault(source, Set.of());
  }

  /**
   * Reads or writes the next part. Returns true once the pack file, under its partial name, and its
   * index are synced.
   */
  boolean runStep(int frameBytes) throws IOException {
    if (loader != null && !loader.isComplete()) {
      loader.runStep();
      return false;
    }
    return writeNextFrame(frameBytes);
  }

  /** Makes the complete pack file visible to recovery, which then ignores its sources. */
  void publishPack() throws IOException {
    StoreDirectory directory = context.directory();
    directory
        .disk()
        .renameFile(
            directory.getFilePath(packFile.name.number(), FileType.PARTIAL_PACK),
            directory.getDataFilePath(packFile.name));
    directory.syncEntries();
  }

  /** Closes the partial pack file, if it is open. */
  void closeOutput() throws IOException {
    DiskFile file = output;
    output = null;
    if (file != null) {
      file.close();
    }
  }

  /** Returns null if an index was written meanwhile, which drops its cache addresses. */
  private @Nullable CachedChunks listCachedExtents(BatchSource pages, List<SourceExtent> extents)
      throws IOException {
    var cachedChunks = new CachedChunks(pages, sources, sortBuffer);
    for (DataFile file : sources) {
      boolean cached =
          inventory.files.indexes.queryIndex(
              file,
              index -> {
                if (!(index instanceof IndexBuilder builder)) {
                  return false;
                }
                List<SourceExtent> liveExtents = listLiveExtents(file, builder);
                cachedChunks.addExtents(builder, liveExtents);
                extents.addAll(liveExtents);
                return true;
              });
      if (!cached) {
        return null;
      }
    }
    return cachedChunks;
  }

  private List<SourceExtent> listLiveExtents(DataFile file, FileIndex index) throws IOException {
    return SourceExtent.selectLiveExtents(inventory, file, index.listExtents(_ -> true));
  }

  private boolean writeNextFrame(int frameBytes) throws IOException {
    if (output == null) {
      output =
          context
              .directory()
              .openFile(
                  packFile.name.number(),
                  FileType.PARTIAL_PACK,
                  OpenOption.CREATE,
                  OpenOption.DIRECT,
                  // Aborting the pass frees this file's space for the log.
                  OpenOption.FAIL_IF_FULL);
    }
    ExtentWriter writer = Objects.requireNonNull(extentWriter);
    if (!writer.isComplete()) {
      writer.writeNextFrame(output, packFile, transferBuffer, frameBytes);
    }
    if (!writer.isComplete()) {
      return false;
    }
    output.sync();
    closeOutput();
    packFile.usage = DataFile.Usage.fromExtents(packFile.getIndexBuilder().listExtents(_ -> true));
    inventory.files.indexes.finishIndex(packFile, OpenOption.FAIL_IF_FULL);
    return true;
  }
}
