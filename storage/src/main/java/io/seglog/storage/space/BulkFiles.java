package io.seglog.storage.space;

import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.log.BatchSource;
import io.seglog.storage.log.TailCache;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a complete log file of large chunks into a bulk file, which is never sorted. If a few
 * segments have small chunks in it, sorted copies of those are appended as a supplement, to which
 * the index then leads. The frames of a supplement have another tag, so a replay and the rebuild of
 * an index see only the originals.
 */
public final class BulkFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(BulkFiles.class);

  /** The originals of a supplement stay allocated, so they may be only this part of a file. */
  private static final int SMALL_EXTENTS_DIVISOR = 16;

  /** Leaves room for the supplement and the last frame of a recycled file's previous use. */
  private static final int STALE_END_DIVISOR = 4;

  /** Sorting an extent with so few chunks beyond those of its size saves almost no request. */
  private static final int MAX_EXCESS_CHUNK_COUNT = 2;

  /** The end of a bulk file. */
  private record Tail(int sizeBytes, int checksum) {}

  private final StoreContext context;
  private final Inventory inventory;
  private final TailCache cache;
  private final DiskWorker worker;

  /** {@code worker} also writes the checkpoints, before which nothing else changes a file. */
  public BulkFiles(StoreContext context, Inventory inventory, TailCache cache, DiskWorker worker) {
    this.context = context;
    this.inventory = inventory;
    this.cache = cache;
    this.worker = worker;
  }

  /** Takes a file whose last frame is durable, before its checkpoint is submitted. */
  public void examineFile(DataFile file, int largeChunkBytes) {
    if (file.sizeBytes < context.limits().fileBytes()
        || !file.hasMostlyLargeChunks(file.sizeBytes)) {
      return;
    }
    TailCache.PinnedPages pages =
        cache.isCached(file.firstCacheAddress) && context.limits().backgroundBytesPerTick() > 0
            ? cache.tryRetainPages(file.firstCacheAddress, file.lastCacheAddress)
            : null;
    Runnable releasePages = pages == null ? () -> {} : () -> cache.releaseRetainedPages(pages);
    worker.submitQuery(
        () -> finishFile(file, pages, largeChunkBytes),
        tail -> {
          releasePages.run();
          tail.ifPresent(value -> markAsBulkFile(file, value));
        },
        error -> {
          releasePages.run();
          // The file's own frames are unchanged, so the cleaner can still sort it.
          LOGGER.warn(
              "Cannot finish {} as a bulk file: {}",
              context.directory().getDataFilePath(file.name),
              error.toString());
          context.metrics().ioErrors.increment();
        });
  }

  private void markAsBulkFile(DataFile file, Tail tail) {
    file.bulk = true;
    file.sizeBytes = tail.sizeBytes;
    file.tailChecksum = tail.checksum;
    file.firstCacheAddress = TailCache.NO_ADDRESS;
    context.metrics().bulkFiles.increment();
  }

  /** Writes the supplement and the index. Returns nothing if the file must be sorted. Blocks. */
  private Optional<Tail> finishFile(DataFile file, @Nullable BatchSource pages, int largeChunkBytes)
      throws IOException {
    if (hasLargeStaleEnd(file)) {
      return Optional.empty();
    }
    List<Extent> extents = inventory.files.indexes.queryIndex(file, inventory::listLiveExtents);
    List<Extent> smallExtents =
        extents.stream().filter(extent -> countExcessChunks(extent, largeChunkBytes) > 0).toList();
    if (DataFile.Usage.fromExtents(smallExtents).sizeBytes()
        > file.sizeBytes / SMALL_EXTENTS_DIVISOR) {
      return Optional.empty();
    }
    List<Extent> copiedExtents =
        smallExtents.stream()
            .filter(extent -> countExcessChunks(extent, largeChunkBytes) > MAX_EXCESS_CHUNK_COUNT)
            .toList();
    if (copiedExtents.isEmpty()) {
      inventory.files.indexes.finishIndex(file, OpenOption.FAIL_IF_FULL);
      return Optional.of(new Tail(file.sizeBytes, file.tailChecksum));
    }
    IndexBuilder builder = file.indexBuilder;
    return pages == null || builder == null
        ? Optional.empty()
        : Optional.of(writeSupplement(file, builder, copiedExtents, pages));
  }

  /** A recycled file that ended early is larger than its frames, and only sorting frees that. */
  private boolean hasLargeStaleEnd(DataFile file) throws IOException {
    try (DiskFile diskFile = context.directory().openDataFile(file.name)) {
      return diskFile.getSizeBytes() - file.sizeBytes > file.sizeBytes / STALE_END_DIVISOR;
    }
  }

  /** Returns how many more chunks {@code extent} has than large chunks would need. */
  private static int countExcessChunks(Extent extent, int largeChunkBytes) {
    return extent.chunkCount() - extent.sizeBytes() / largeChunkBytes;
  }

  private Tail writeSupplement(
      DataFile file, IndexBuilder builder, List<Extent> extents, BatchSource pages)
      throws IOException {
    DataFile supplement = inventory.files.createSupplement(file);
    try (AlignedBuffer tableBuffer = context.createBuffer();
        AlignedBuffer transferBuffer = context.createBuffer();
        DiskFile output =
            context
                .directory()
                .openDataFile(file.name, OpenOption.DIRECT, OpenOption.FAIL_IF_FULL)) {
      List<SourceExtent> sources = SourceExtent.selectLiveExtents(inventory, file, extents);
      var chunks = new CachedChunks(pages, List.of(file), tableBuffer);
      chunks.addExtents(builder, sources);
      SourceExtent.sortExtents(sources);
      var writer = new ExtentWriter(chunks, sources, context.metrics());
      while (!writer.isComplete()) {
        writer.writeNextFrame(output, supplement, transferBuffer, ExtentWriter.FRAME_BYTES);
      }
      output.sync();
      builder.copyOtherExtents(
          sources.stream().map(source -> source.extent).toList(), supplement.getIndexBuilder());
      inventory.files.indexes.finishIndexWithSupplement(file, supplement);
      return new Tail(supplement.sizeBytes, supplement.tailChecksum);
    } finally {
      supplement.releaseIndexBuilder();
    }
  }
}
