package io.seglog.storage.space;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.OpenFiles;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.index.IndexFile;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.log.BatchRun;
import io.seglog.storage.read.ChunkReader;
import io.seglog.storage.read.CopyingTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads extents from their data files into one buffer, in short steps on a worker. */
final class ExtentLoader implements SortSource {
  private static final int READ_STEP_BYTES = 1 << 20;

  /** The segments that had unreadable chunks. Such a chunk is loaded with the base offset -1. */
  final Map<DataFile, Set<Long>> damagedSegmentsByFile = new LinkedHashMap<>();

  private final StoreContext context;
  private final IndexFiles indexes;
  private final AlignedBuffer transferBuffer;
  private final SequencedMap<DataFile, List<SourceExtent>> unreadExtents = new LinkedHashMap<>();
  private final ByteBuffer batches;
  private final ByteBuf batchesView;
  private final BatchView batch = new BatchView();
  private @Nullable ChunkReader reader;
  private @Nullable DataFile currentFile;

  /** Assigns consecutive addresses in {@code sortBuffer} to {@code extents}. */
  ExtentLoader(
      StoreContext context,
      IndexFiles indexes,
      List<SourceExtent> extents,
      AlignedBuffer sortBuffer,
      AlignedBuffer transferBuffer) {
    this.context = context;
    this.indexes = indexes;
    this.transferBuffer = transferBuffer;
    int sizeBytes = 0;
    for (SourceExtent source : extents) {
      source.address = sizeBytes;
      sizeBytes += source.extent.sizeBytes();
      unreadExtents.computeIfAbsent(source.file, _ -> new ArrayList<>()).add(source);
    }
    batches = sortBuffer.reserveBytes(sizeBytes);
    batchesView = Unpooled.wrappedBuffer(batches);
  }

  boolean isComplete() {
    return reader == null && unreadExtents.isEmpty();
  }

  void runStep() throws IOException {
    if (reader == null) {
      Map.Entry<DataFile, List<SourceExtent>> next = unreadExtents.pollFirstEntry();
      currentFile = next.getKey();
      reader =
          indexes.queryIndexFile(
              next.getKey(), index -> createReader(next.getKey(), next.getValue(), index));
    }
    try (var openFiles = new OpenFiles(context.directory())) {
      var chunks = new CopyingTarget(batches, transferBuffer, context.limits().getMaxReadBytes());
      reader.readNextChunks(
          new ChunkReader.Target(chunks, this::omitChunk, openFiles), READ_STEP_BYTES);
    }
    if (!reader.hasRemainingChunks()) {
      reader = null;
    }
  }

  @Override
  public void copyBatches(
      long address, int sizeBytes, ByteBuffer destination, int destinationIndex) {
    destination.put(destinationIndex, batches, (int) address, sizeBytes);
  }

  @Override
  public void readNextRun(SourceExtent source, BatchRun run) {
    batch.wrapBuffer(batchesView, (int) source.address);
    run.describeBatch(batch, source.address);
    source.address += run.sizeBytes;
  }

  private ChunkReader createReader(DataFile file, List<SourceExtent> extents, IndexFile index)
      throws IOException {
    var newReader = new ChunkReader(context, file);
    newReader.reserveChunks(extents.stream().mapToInt(entry -> entry.extent.chunkCount()).sum());
    for (SourceExtent entry : extents) {
      int destinationIndex = (int) entry.address;
      for (ChunkTable table = index.readTable(entry.extent); table.advanceCursor(); ) {
        newReader.addChunk(table, destinationIndex);
        destinationIndex += table.getPayloadBytes();
      }
    }
    return newReader;
  }

  private void omitChunk(long segmentNumber, int destinationIndex, int payloadBytes) {
    damagedSegmentsByFile
        .computeIfAbsent(Objects.requireNonNull(currentFile), _ -> new LinkedHashSet<>())
        .add(segmentNumber);
    batches
        .putLong(destinationIndex, -1)
        .putInt(destinationIndex + Long.BYTES, payloadBytes - BatchView.PREFIX_SIZE_BYTES);
  }
}
