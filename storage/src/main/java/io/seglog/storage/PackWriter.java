package io.seglog.storage;

import io.seglog.runtime.Disk.OpenOption;
import io.seglog.runtime.DiskFile;
import io.seglog.storage.ChunkReader.Transfer;
import io.seglog.storage.ChunkTable.Location;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.FrameEncoder;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Copies extents into one new pack file, sorted by segment and offset. Runs on a worker.
 *
 * <p>Each new extent is a union of whole source extents. Two extents of a segment are therefore
 * always nested or disjoint, and recovery can choose among the copies without a record of the move.
 */
final class PackWriter {
  /** A group commit can queue behind one such write in the device. */
  private static final int WRITE_BYTES = 1 << 20;

  /** The new extents, or else the segments whose damage prevented writing the file. */
  record Outcome(List<Extent> extents, Set<Long> damagedSegmentNumbers) {}

  private static final class MergedChunk {
    final List<Location> sources = new ArrayList<>();
    final long segmentNumber;
    final boolean startsExtent;
    int payloadBytes;
    int recordCount;

    MergedChunk(long segmentNumber, boolean startsExtent) {
      this.segmentNumber = segmentNumber;
      this.startsExtent = startsExtent;
    }

    boolean canAppend(Location source) {
      return Frame.fitsInChunk(
          payloadBytes + source.payloadBytes(), (long) recordCount + source.recordCount());
    }

    void appendSource(Location source) {
      sources.add(source);
      payloadBytes += source.payloadBytes();
      recordCount += source.recordCount();
    }
  }

  private final StoreContext context;
  private final DataFile packFile;
  private final long fileTag;
  private final ChunkReader reader;
  private final List<MergedChunk> chunks = new ArrayList<>();
  private long extentBaseOffset;
  private int extentBytes;

  PackWriter(StoreContext context, DataFile packFile, long fileTag) {
    this.context = context;
    this.packFile = packFile;
    this.fileTag = fileTag;
    reader = new ChunkReader(context);
  }

  /** Writes and syncs the pack file, under its partial name, and its index. */
  Outcome writePack(List<Extent> sources) throws IOException {
    readLocations(sources).forEach(this::addSource);
    int payloadBytes = chunks.stream().mapToInt(chunk -> chunk.payloadBytes).sum();
    try (AlignedBuffer memory = context.createBuffer()) {
      ByteBuffer buffer =
          memory.reserveBytes(Frame.computeSizeBytes(0, chunks.size(), payloadBytes));
      copyPayloads(buffer);
      if (!reader.getDamagedSegmentNumbers().isEmpty()) {
        return new Outcome(List.of(), reader.getDamagedSegmentNumbers());
      }
      var encoder = new FrameEncoder(buffer, fileTag, 0, List.of(), List.of(), chunks.size());
      for (MergedChunk chunk : chunks) {
        encoder.finishChunk(
            chunk.segmentNumber, chunk.payloadBytes, chunk.recordCount, chunk.startsExtent);
      }
      ByteBuffer contents = encoder.finishFrame();
      packFile.sizeBytes = contents.limit();
      List<Extent> extents = packFile.addFrames(Frame.parseFrames(contents, fileTag));
      writeFiles(contents, extents);
      return new Outcome(extents, Set.of());
    }
  }

  private List<Location> readLocations(List<Extent> sources) throws IOException {
    List<Location> locations = new ArrayList<>();
    for (var entry : groupByFile(sources, extent -> extent.file).entrySet()) {
      locations.addAll(reader.readLocations(entry.getKey(), entry.getValue()));
    }
    locations.sort(
        Comparator.comparingLong((Location location) -> location.extent().segmentNumber)
            .thenComparingLong(Location::baseOffset));
    return locations;
  }

  private void addSource(Location source) {
    Extent extent = source.extent();
    boolean startsExtent = source.baseOffset() == extent.baseOffset && !canMergeExtent(extent);
    if (startsExtent) {
      extentBaseOffset = extent.baseOffset;
      extentBytes = 0;
    }
    if (startsExtent || !chunks.getLast().canAppend(source)) {
      chunks.add(new MergedChunk(extent.segmentNumber, startsExtent));
    }
    chunks.getLast().appendSource(source);
    extentBytes += source.payloadBytes();
  }

  private boolean canMergeExtent(Extent extent) {
    return !chunks.isEmpty()
        && chunks.getLast().segmentNumber == extent.segmentNumber
        && chunks.getLast().sources.getLast().getEndOffset() == extent.baseOffset
        && Extent.fitsInExtent(
            extentBytes + extent.sizeBytes, extent.getEndOffset() - extentBaseOffset);
  }

  private void copyPayloads(ByteBuffer buffer) throws IOException {
    List<Transfer> transfers = new ArrayList<>();
    int index = FrameEncoder.getFirstChunkIndex(0, chunks.size());
    for (MergedChunk chunk : chunks) {
      index += Frame.CHUNK_HEADER_BYTES;
      for (Location source : chunk.sources) {
        transfers.add(new Transfer(source, index));
        index += source.payloadBytes();
      }
    }
    for (var entry :
        groupByFile(transfers, transfer -> transfer.source().extent().file).entrySet()) {
      entry.getValue().sort(Comparator.comparingInt(transfer -> transfer.source().position()));
      reader.copyChunks(entry.getKey(), entry.getValue(), buffer, OpenOption.DIRECT);
    }
  }

  private void writeFiles(ByteBuffer contents, List<Extent> extents) throws IOException {
    StoreDirectory directory = context.directory();
    try (DiskFile file =
        directory.openFile(
            packFile.number, FileType.PARTIAL_PACK, OpenOption.CREATE, OpenOption.DIRECT)) {
      for (int position = 0; position < contents.limit(); position += WRITE_BYTES) {
        file.write(
            contents.slice(position, Math.min(WRITE_BYTES, contents.limit() - position)), position);
      }
      file.sync();
      IndexFile.writeIndex(context, packFile, extents);
    } catch (IOException e) {
      directory.deleteFile(packFile.number, FileType.PARTIAL_PACK);
      directory.deleteFile(packFile.number, FileType.PARTIAL_INDEX);
      throw e;
    }
    context.metrics().writtenBytes.add(contents.limit());

    packFile.markIndexed();
  }

  private static <T> Map<DataFile, List<T>> groupByFile(
      List<T> items, Function<T, DataFile> getFile) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                getFile, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
  }
}
