package io.seglog.storage;

import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.Disk;
import io.seglog.runtime.DiskFile;
import io.seglog.storage.format.Checksums;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads and writes the index of a complete data file: a list of extents, which is loaded at
 * startup, and their chunk tables, which are read on demand. Calls block. Reads throw {@link
 * MalformedDataException} for damaged contents.
 */
final class IndexFile {
  private static final int MAGIC = 0x53474c49;
  private static final int VERSION = 1;
  private static final int CHECKSUM_INDEX = 4;
  private static final int VERSION_INDEX = 8;
  private static final int HEADER_BYTES = 28;
  private static final int EXTENT_BYTES = 36;

  private IndexFile() {}

  /**
   * Writes the file atomically, without syncing its directory. Sets each extent's table position.
   */
  static void writeIndex(StoreContext context, DataFile dataFile, List<Extent> extents)
      throws IOException {
    ByteBuffer contents = encodeIndex(dataFile, extents);
    context.metrics().writtenBytes.add(contents.remaining());
    try (DiskFile file =
        context
            .directory()
            .openFile(dataFile.number, FileType.PARTIAL_INDEX, Disk.OpenOption.CREATE)) {
      file.write(contents, 0);
      file.sync();
    }
    context.directory().changeFileType(dataFile.number, FileType.PARTIAL_INDEX, FileType.INDEX);
  }

  /** Returns the extents of {@code dataFile}, and sets its size. */
  static List<Extent> readExtents(DiskFile file, DataFile dataFile) throws IOException {
    ByteBuffer header = readRegion(file, 0, HEADER_BYTES).position(VERSION_INDEX);
    checkIntegrity(
        header.getInt(0) == MAGIC
            && header.getInt() == VERSION
            && header.getLong() == dataFile.number,
        dataFile);
    int dataBytes = header.getInt();
    long listEnd = HEADER_BYTES + Integer.toUnsignedLong(header.getInt()) * EXTENT_BYTES;
    checkIntegrity(listEnd <= Math.min(file.getSizeBytes(), Integer.MAX_VALUE), dataFile);
    int tablePosition = (int) listEnd;
    ByteBuffer list = readRegion(file, 0, tablePosition).position(HEADER_BYTES);
    checkIntegrity(
        list.getInt(CHECKSUM_INDEX) == computeListChecksum(list, tablePosition), dataFile);
    List<Extent> extents = new ArrayList<>();
    while (list.hasRemaining()) {
      var extent = new Extent(dataFile, list.getLong(), list.getLong());
      extent.maxTimestamp = list.getLong();
      extent.recordCount = list.getInt();
      extent.sizeBytes = list.getInt();
      extent.chunkCount = list.getInt();
      checkIntegrity(
          extent.recordCount > 0
              && extent.chunkCount > 0
              && extent.chunkCount <= Extent.MAX_CHUNK_COUNT,
          dataFile);
      extent.tablePosition = tablePosition;
      tablePosition += getTableBytes(extent) + Integer.BYTES;
      extents.add(extent);
    }
    dataFile.sizeBytes = dataBytes;
    return extents;
  }

  static List<ChunkTable.Location> readChunkTable(DiskFile file, Extent extent) throws IOException {
    int tableBytes = getTableBytes(extent);
    ByteBuffer table = readRegion(file, extent.tablePosition, tableBytes + Integer.BYTES);
    checkIntegrity(
        table.getInt(tableBytes) == new Checksums(table).computeChecksum(0, tableBytes),
        extent.file);
    return ChunkTable.parseTable(extent, table);
  }

  private static ByteBuffer encodeIndex(DataFile dataFile, List<Extent> extents) {
    int listEnd = HEADER_BYTES + extents.size() * EXTENT_BYTES;
    int sizeBytes = listEnd;
    for (Extent extent : extents) {
      extent.tablePosition = sizeBytes;
      sizeBytes += getTableBytes(extent) + Integer.BYTES;
    }
    ByteBuffer contents = ByteBuffer.allocate(sizeBytes);
    var checksums = new Checksums(contents);
    contents.putInt(MAGIC).putInt(0).putInt(VERSION).putLong(dataFile.number);
    contents.putInt(dataFile.sizeBytes).putInt(extents.size());
    for (Extent extent : extents) {
      contents
          .putLong(extent.segmentNumber)
          .putLong(extent.baseOffset)
          .putLong(extent.maxTimestamp);
      contents.putInt(extent.recordCount).putInt(extent.sizeBytes).putInt(extent.chunkCount);
      int tableBytes = getTableBytes(extent);
      dataFile.getChunkList().writeTable(extent, contents.slice(extent.tablePosition, tableBytes));
      contents.putInt(
          extent.tablePosition + tableBytes,
          checksums.computeChecksum(extent.tablePosition, tableBytes));
    }
    return contents.putInt(CHECKSUM_INDEX, computeListChecksum(contents, listEnd)).clear();
  }

  private static int computeListChecksum(ByteBuffer contents, int listEnd) {
    return new Checksums(contents).computeChecksum(VERSION_INDEX, listEnd - VERSION_INDEX);
  }

  private static int getTableBytes(Extent extent) {
    return extent.chunkCount * ChunkTable.ENTRY_BYTES;
  }

  private static ByteBuffer readRegion(DiskFile file, int position, int sizeBytes)
      throws IOException {
    ByteBuffer region = ByteBuffer.allocate(sizeBytes);
    if (file.read(region, position) < sizeBytes) {
      throw new MalformedDataException("index file ends before position=" + (position + sizeBytes));
    }
    return region.clear();
  }

  private static void checkIntegrity(boolean intact, DataFile dataFile) {
    if (!intact) {
      throw new MalformedDataException("index of fileNumber=" + dataFile.number + " is damaged");
    }
  }
}
