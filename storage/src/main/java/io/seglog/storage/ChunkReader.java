package io.seglog.storage;

import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.Disk;
import io.seglog.runtime.DiskFile;
import io.seglog.storage.ChunkTable.Location;
import io.seglog.storage.format.Checksums;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads and verifies chunks for one task on a worker, and collects the segments that turn out to be
 * damaged. It keeps no file open between calls, so descriptors are bounded by the worker count.
 */
final class ChunkReader {
  /** Reading a gap of this size costs an SSD about as much as one more request. */
  static final int REQUEST_COST_BYTES = 32 << 10;

  /** A request to copy the payload of {@code source} to {@code destinationIndex}. */
  record Transfer(Location source, int destinationIndex) {
    private int getEndPosition() {
      return source.position() + Frame.CHUNK_HEADER_BYTES + source.payloadBytes();
    }
  }

  private final StoreContext context;
  private final Set<Long> damagedSegmentNumbers = new LinkedHashSet<>();

  ChunkReader(StoreContext context) {
    this.context = context;
  }

  /** Returns the segments for which an earlier call had an incomplete result. */
  Set<Long> getDamagedSegmentNumbers() {
    return damagedSegmentNumbers;
  }

  /** Returns the chunks of {@code extents}, from the index file of {@code dataFile}. */
  List<Location> readLocations(DataFile dataFile, List<Extent> extents) throws IOException {
    List<Location> locations = new ArrayList<>();
    try (DiskFile file = context.directory().openFile(dataFile.number, FileType.INDEX)) {
      for (Extent extent : extents) {
        try {
          locations.addAll(IndexFile.readChunkTable(file, extent));
        } catch (MalformedDataException e) {
          damagedSegmentNumbers.add(extent.segmentNumber);
        }
      }
    } catch (NoSuchFileException e) {
      extents.forEach(extent -> damagedSegmentNumbers.add(extent.segmentNumber));
    }
    return locations;
  }

  /**
   * Performs {@code transfers}, which are in position order, with one read for nearby chunks.
   * Returns the number of reads.
   */
  int copyChunks(
      DataFile dataFile,
      List<Transfer> transfers,
      ByteBuffer destination,
      Disk.OpenOption... options)
      throws IOException {
    int requestCount = 0;
    try (DiskFile file = context.directory().openFile(dataFile.number, dataFile.type, options);
        AlignedBuffer buffer = context.createBuffer()) {
      int startIndex = 0;
      while (startIndex < transfers.size()) {
        int endIndex = findRegionEnd(transfers, startIndex);
        copyRegion(file, buffer, transfers.subList(startIndex, endIndex), destination);
        startIndex = endIndex;
        requestCount++;
      }
    } catch (NoSuchFileException e) {
      transfers.forEach(
          transfer -> damagedSegmentNumbers.add(transfer.source.extent().segmentNumber));
    }
    return requestCount;
  }

  private int findRegionEnd(List<Transfer> transfers, int startIndex) {
    int limitPosition =
        transfers.get(startIndex).source.position() + context.limits().getMaxReadBytes();
    int index = startIndex + 1;
    while (index < transfers.size()
        && transfers.get(index).getEndPosition() <= limitPosition
        && transfers.get(index).source.position() - transfers.get(index - 1).getEndPosition()
            <= REQUEST_COST_BYTES) {
      index++;
    }
    return index;
  }

  private void copyRegion(
      DiskFile file, AlignedBuffer buffer, List<Transfer> transfers, ByteBuffer destination)
      throws IOException {
    int startPosition = transfers.getFirst().source.position() & -Disk.BLOCK_SIZE_BYTES;
    ByteBuffer region = buffer.reserveBytes(transfers.getLast().getEndPosition() - startPosition);
    int readBytes = file.read(region, startPosition);
    context.metrics().readBytes.add(readBytes);
    var checksums = new Checksums(region);
    for (Transfer transfer : transfers) {
      Location source = transfer.source;
      int index = source.position() - startPosition;
      if (transfer.getEndPosition() <= startPosition + readBytes
          && checksums.isChunkValid(index, source.payloadBytes(), source.extent().segmentNumber)
          && region.getLong(index + Frame.CHUNK_HEADER_BYTES) == source.baseOffset()) {
        destination.put(
            transfer.destinationIndex,
            region,
            index + Frame.CHUNK_HEADER_BYTES,
            source.payloadBytes());
      } else {
        damagedSegmentNumbers.add(source.extent().segmentNumber);
      }
    }
  }
}
