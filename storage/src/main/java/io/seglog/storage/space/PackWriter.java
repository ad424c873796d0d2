package io.seglog.storage.space;

import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.FileIndex;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.log.BatchRun;
import io.seglog.storage.log.BatchSource;
import io.seglog.storage.log.FrameChunks;
import io.seglog.storage.log.PendingFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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
  /** A group commit can queue behind one write of this size in the device. */
  static final int FRAME_BYTES = 512 << 10;

  final DataFile packFile;
  final List<DataFile> sources;

  private final StoreContext context;
  private final Inventory inventory;
  private final AlignedBuffer sortBuffer;
  private final AlignedBuffer transferBuffer;
  private final Deque<SourceExtent> unwrittenExtents = new ArrayDeque<>();
  private final BatchRun run = new BatchRun();
  private final FrameChunks chunks = new FrameChunks();
  private @Nullable ExtentLoader loader;
  private @Nullable SortSource batchSource;
  private @Nullable DiskFile output;

  /** The bytes of the first unwritten extent that were already taken. */
  private int takenBytes;

  private long writtenEndOffset;
  private long lastChunkNumber = FrameChunks.NO_CHUNK;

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
    unwrittenExtents.addAll(extents);
    if (cachedChunks != null) {
      batchSource = cachedChunks;
    } else {
      loader = new ExtentLoader(context, indexes, extents, sortBuffer, transferBuffer);
      batchSource = loader;
    }
  }

  /** Returns the segments that had unreadable chunks, which the pack file omits. */
  Set<Long> getDamagedSegmentNumbers() {
    return loader == null ? Set.of() : loader.damagedSegmentNumbers;
  }

  /**
   * Reads or writes the next part. Returns true once the pack file, under its partial name, and its
   * index are synced.
   */
  boolean runStep() throws IOException {
    if (loader != null && !loader.isComplete()) {
      loader.runStep();
      return false;
    }
    return writeNextFrame();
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
    List<SourceExtent> extents = new ArrayList<>();
    for (Extent extent : index.listExtents(_ -> true)) {
      Replica replica = inventory.findReplica(extent.segmentNumber());
      if (replica != null) {
        extents.add(new SourceExtent(file, extent, replica.segmentId.rangeId().getTopicId()));
      }
    }
    return extents;
  }

  private boolean writeNextFrame() throws IOException {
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
    if (!unwrittenExtents.isEmpty()) {
      PendingFrame frame = collectFrame(Objects.requireNonNull(batchSource));
      frame.writeFrame(output, packFile, packFile.sizeBytes, transferBuffer);
      packFile.sizeBytes += frame.getSizeBytes();
      context.metrics().writtenBytes.add(frame.getSizeBytes());
    }
    if (!unwrittenExtents.isEmpty()) {
      return false;
    }
    output.sync();
    closeOutput();
    packFile.usage = DataFile.Usage.fromExtents(packFile.getIndexBuilder().listExtents(_ -> true));
    inventory.files.indexes.finishIndex(packFile, OpenOption.FAIL_IF_FULL);
    return true;
  }

  private PendingFrame collectFrame(SortSource source) {
    var frame = new PendingFrame(0, chunks.resetAfter(chunks));
    while (!unwrittenExtents.isEmpty() && chunks.getPayloadBytes() < FRAME_BYTES) {
      SourceExtent entry = unwrittenExtents.element();
      source.readNextRun(entry, run);
      // Skips a damaged chunk, and the duplicates that pack files of format version 1 can hold.
      if (run.baseOffset >= writtenEndOffset) {
        lastChunkNumber = chunks.addRun(entry.extent.segmentNumber(), 0, lastChunkNumber, run);
        writtenEndOffset = run.endOffset;
      }
      takenBytes += run.sizeBytes;
      if (takenBytes == entry.extent.sizeBytes()) {
        finishExtent();
      }
    }
    frame.closeFrame(source);
    return frame;
  }

  private void finishExtent() {
    long segmentNumber = unwrittenExtents.remove().extent.segmentNumber();
    takenBytes = 0;
    SourceExtent next = unwrittenExtents.peek();
    if (next != null && next.extent.segmentNumber() != segmentNumber) {
      writtenEndOffset = 0;
      lastChunkNumber = FrameChunks.NO_CHUNK;
    }
  }
}
