package io.seglog.storage.space;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.TopicId;
import io.seglog.runtime.Disk.OpenOption;
import io.seglog.runtime.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexFile;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.log.PendingFrame;
import io.seglog.storage.read.ChunkReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the live batches of consecutive data files into one pack file, sorted by segment and
 * offset. It gathers them in memory, file by file, and then writes frames. Its steps run on one
 * worker, and each is short so that the cleaner can pace them.
 */
final class PackWriter {
  /** A group commit can queue behind one write of this size in the device. */
  private static final int FRAME_BYTES = 512 << 10;

  private static final int READ_STEP_BYTES = 2 << 20;
  private static final int FRAMES_PER_STEP = 2;

  private static final class SourceExtent {
    final Extent extent;
    final TopicId topicId;
    int sizeClass;
    int destinationIndex;

    SourceExtent(Extent extent, TopicId topicId) {
      this.extent = extent;
      this.topicId = topicId;
    }
  }

  private record SourceFile(DataFile file, List<SourceExtent> extents) {}

  final DataFile packFile;
  final List<DataFile> sources;

  /** The segments that had unreadable chunks, which the pack file omits. */
  final Set<Long> damagedSegmentNumbers = new LinkedHashSet<>();

  private final StoreContext context;
  private final Inventory inventory;
  private final AlignedBuffer sortBuffer;
  private final AlignedBuffer transferBuffer;
  private final Deque<SourceFile> unreadFiles = new ArrayDeque<>();
  private final Deque<SourceExtent> unwrittenExtents = new ArrayDeque<>();
  private final BatchView batch = new BatchView();
  private ByteBuffer batches = ByteBuffer.allocate(0);
  private @Nullable ChunkReader reader;
  private int nextBatchIndex;
  private long writtenEndOffset;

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

  /** Selects the extents of the existing replicas. Precedes the first step. */
  void planPack() throws IOException {
    List<SourceExtent> allExtents = new ArrayList<>();
    for (DataFile file : sources) {
      List<SourceExtent> extents = new ArrayList<>();
      for (Extent extent :
          inventory.files.indexes.queryIndexFile(file, inventory::listLiveExtents)) {
        Replica replica = inventory.findReplica(extent.segmentNumber());
        if (replica != null) {
          extents.add(new SourceExtent(extent, replica.segmentId.rangeId().getTopicId()));
        }
      }
      unreadFiles.add(new SourceFile(file, extents));
      allExtents.addAll(extents);
    }
    sortExtents(allExtents);
    int sizeBytes = 0;
    for (SourceExtent source : allExtents) {
      source.destinationIndex = sizeBytes;
      sizeBytes += source.extent.sizeBytes();
    }
    unwrittenExtents.addAll(allExtents);
    batches = sortBuffer.reserveBytes(sizeBytes);
  }

  /**
   * Reads or writes the next part. Returns true once the pack file, under its partial name, and its
   * index are synced.
   */
  boolean runStep() throws IOException {
    if ((reader == null || !reader.hasRemainingChunks()) && !unreadFiles.isEmpty()) {
      SourceFile source = unreadFiles.remove();
      reader =
          inventory.files.indexes.queryIndexFile(source.file, index -> createReader(source, index));
    }
    if (reader != null && reader.hasRemainingChunks()) {
      reader.copyNextChunks(
          new ChunkReader.Target(batches, transferBuffer, this::omitChunk), READ_STEP_BYTES);
      return false;
    }
    reader = null;
    return unreadFiles.isEmpty() && writeFrames();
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

  /**
   * Makes the segments of a topic adjacent, because they expire together and then leave one hole.
   * The topics with few bytes are adjacent too, so that one device request can serve many.
   */
  private static void sortExtents(List<SourceExtent> extents) {
    Map<TopicId, Integer> sizesByTopic = new HashMap<>();
    for (SourceExtent source : extents) {
      sizesByTopic.merge(source.topicId, source.extent.sizeBytes(), Integer::sum);
    }
    for (SourceExtent source : extents) {
      source.sizeClass = Integer.highestOneBit(sizesByTopic.getOrDefault(source.topicId, 0));
    }
    extents.sort(
        Comparator.comparingInt((SourceExtent source) -> source.sizeClass)
            .thenComparing(source -> source.topicId)
            .thenComparing(source -> source.extent, Extent.ORDER));
  }

  private ChunkReader createReader(SourceFile source, IndexFile index) throws IOException {
    var newReader = new ChunkReader(context, source.file);
    newReader.reserveChunks(
        source.extents.stream().mapToInt(entry -> entry.extent.chunkCount()).sum());
    for (SourceExtent entry : source.extents) {
      int destinationIndex = entry.destinationIndex;
      for (ChunkTable table = index.readTable(entry.extent); table.advanceCursor(); ) {
        newReader.addChunk(table, destinationIndex);
        destinationIndex += table.getPayloadBytes();
      }
    }
    return newReader;
  }

  /** Fills the chunk's space with a batch header whose negative offset makes it a duplicate. */
  private void omitChunk(long segmentNumber, int destinationIndex, int payloadBytes) {
    damagedSegmentNumbers.add(segmentNumber);
    batches
        .putLong(destinationIndex, -1)
        .putInt(destinationIndex + Long.BYTES, payloadBytes - BatchView.PREFIX_SIZE_BYTES);
  }

  private boolean writeFrames() throws IOException {
    try (DiskFile file =
        context
            .directory()
            .openFile(
                packFile.name.number(),
                FileType.PARTIAL_PACK,
                OpenOption.CREATE,
                OpenOption.DIRECT)) {
      for (int i = 0; i < FRAMES_PER_STEP && !unwrittenExtents.isEmpty(); i++) {
        PendingFrame frame = collectFrame();
        frame.writeFrame(file, packFile, packFile.sizeBytes, transferBuffer);
        packFile.sizeBytes += frame.getSizeBytes();
        context.metrics().writtenBytes.add(frame.getSizeBytes());
      }
      if (!unwrittenExtents.isEmpty()) {
        return false;
      }
      file.sync();
    }
    packFile.usage = inventory.files.indexes.finishIndex(packFile);
    return true;
  }

  private PendingFrame collectFrame() {
    var frame = new PendingFrame(0);
    ByteBuf source = Unpooled.wrappedBuffer(batches);
    int chunkIndex = PendingFrame.NO_CHUNK;
    while (!unwrittenExtents.isEmpty() && frame.getPayloadBytes() < FRAME_BYTES) {
      SourceExtent entry = unwrittenExtents.element();
      batch.wrapBuffer(source, nextBatchIndex);
      // The pack files of format version 1 can hold several copies of a batch.
      if (batch.getBaseOffset() >= writtenEndOffset) {
        chunkIndex =
            frame.addBatch(entry.extent.segmentNumber(), 0, chunkIndex, batch, nextBatchIndex);
        writtenEndOffset = batch.getEndOffset();
      } else {
        // The batches of a chunk must be adjacent in memory.
        chunkIndex = PendingFrame.NO_CHUNK;
      }
      nextBatchIndex += batch.getSizeBytes();
      if (nextBatchIndex == entry.destinationIndex + entry.extent.sizeBytes()) {
        finishExtent();
      }
    }
    frame.closeFrame((address, sizeBytes, destination, destinationIndex) ->
        destination.put(destinationIndex, batches, (int) address, sizeBytes));
    return frame;
  }

  private void finishExtent() {
    long segmentNumber = unwrittenExtents.remove().extent.segmentNumber();
    SourceExtent next = unwrittenExtents.peek();
    if (next != null && next.extent.segmentNumber() != segmentNumber) {
      writtenEndOffset = 0;
    }
  }
}
