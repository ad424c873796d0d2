package io.seglog.storage.index;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Searches;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.format.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The index of a complete data file. Finding one segment reads the header and one block of extents,
 * so no part of it stays in memory. Reads throw {@link MalformedDataException} for damaged contents
 * and for another version.
 */
public final class IndexFile implements FileIndex {
  private static final int MAGIC = 0x53474c49;
  private static final int VERSION = 2;
  private static final int CHECKSUM_INDEX = 4;
  private static final int VERSION_INDEX = 8;
  private static final int KEYS_INDEX = 28;
  private static final int EXTENTS_PER_BLOCK = 64;
  private static final int BLOCK_BYTES = EXTENTS_PER_BLOCK * Extent.ENTRY_BYTES + Integer.BYTES;

  private final DiskFile file;
  private final long fileNumber;
  private final int dataBytes;
  private final int extentCount;
  private final ByteBuffer header;
  private @Nullable ByteBuffer loadedContents;

  /** Reads the header of {@code file}, which the caller closes after the last use. */
  public IndexFile(DiskFile file, long fileNumber) throws IOException {
    this.file = file;
    this.fileNumber = fileNumber;
    ByteBuffer prefix = readRegion(0, KEYS_INDEX).position(VERSION_INDEX);
    checkIntegrity(
        prefix.getInt(0) == MAGIC && prefix.getInt() == VERSION && prefix.getLong() == fileNumber);
    dataBytes = prefix.getInt();
    extentCount = prefix.getInt();
    checkIntegrity(extentCount >= 0 && extentCount <= dataBytes / BatchView.HEADER_SIZE_BYTES);
    header = readRegion(0, computeHeaderBytes(extentCount));
    checkIntegrity(
        header.getInt(CHECKSUM_INDEX) == computeHeaderChecksum(new Checksums(header), extentCount));
  }

  /** Returns the size of the index of {@code extents}. */
  public static int computeSizeBytes(List<Extent> extents) {
    return computeTablesPosition(extents.size())
        + extents.stream().mapToInt(extent -> getTableBytes(extent) + Integer.BYTES).sum();
  }

  /** Encodes the {@code extents} of {@code builder} at index 0 of {@code contents}. */
  public static void encodeIndex(
      long fileNumber,
      int dataBytes,
      IndexBuilder builder,
      List<Extent> extents,
      ByteBuffer contents) {
    var checksums = new Checksums(contents);
    contents.putInt(MAGIC).putInt(0).putInt(VERSION).putLong(fileNumber);
    contents.putInt(dataBytes).putInt(extents.size()).position(computeHeaderBytes(extents.size()));
    int[] tablePositions = new int[extents.size() + 1];
    tablePositions[0] = computeTablesPosition(extents.size());
    for (int i = 0; i < extents.size(); i++) {
      tablePositions[i + 1] = tablePositions[i] + getTableBytes(extents.get(i)) + Integer.BYTES;
    }
    builder.writeTables(extents, tablePositions, contents);
    int extentIndex = 0;
    for (int blockNumber = 0; blockNumber < countBlocks(extents.size()); blockNumber++) {
      int firstIndex = blockNumber * EXTENTS_PER_BLOCK;
      List<Extent> block =
          extents.subList(firstIndex, Math.min(extents.size(), firstIndex + EXTENTS_PER_BLOCK));
      int blockPosition = contents.position();
      for (Extent extent : block) {
        int tablePosition = tablePositions[extentIndex++];
        extent.writeTo(contents, tablePosition);
        contents.putInt(
            tablePosition + getTableBytes(extent),
            computeTableChecksum(checksums, tablePosition, extent));
      }
      contents.putInt(checksums.computeChecksum(blockPosition, block.size() * Extent.ENTRY_BYTES));
      contents.putLong(getKeyIndex(blockNumber), block.getLast().segmentNumber());
    }
    contents.putInt(CHECKSUM_INDEX, computeHeaderChecksum(checksums, extents.size())).rewind();
  }

  /** Reads the whole file, so that later calls need no request for each table. */
  public void loadContents() throws IOException {
    loadedContents = readRegion(0, Math.toIntExact(file.getSizeBytes()));
  }

  /** Returns the size of the data file's frames. */
  public int getDataBytes() {
    return dataBytes;
  }

  @Override
  public List<Extent> listExtents(LongPredicate filter) throws IOException {
    return readBlocks(0, countBlocks(extentCount), filter);
  }

  @Override
  public List<Extent> findExtents(long segmentNumber) throws IOException {
    int endBlockNumber = Math.min(findBlock(segmentNumber + 1) + 1, countBlocks(extentCount));
    return readBlocks(findBlock(segmentNumber), endBlockNumber, number -> number == segmentNumber);
  }

  @Override
  public ChunkTable readTable(Extent extent) throws IOException {
    checkIntegrity(
        extent.tablePosition() > 0
            && extent.chunkCount() > 0
            && extent.chunkCount() <= Extent.MAX_CHUNK_COUNT);
    int tableBytes = getTableBytes(extent);
    ByteBuffer table = readRegion(extent.tablePosition(), tableBytes + Integer.BYTES);
    checkIntegrity(
        table.getInt(tableBytes) == computeTableChecksum(new Checksums(table), 0, extent));
    return new ChunkTable(extent, table.limit(tableBytes));
  }

  /** Returns the first block that ends with at least {@code segmentNumber}. */
  private int findBlock(long segmentNumber) {
    return Searches.findFirstIndex(
        countBlocks(extentCount), number -> header.getLong(getKeyIndex(number)) >= segmentNumber);
  }

  private List<Extent> readBlocks(int firstNumber, int endNumber, LongPredicate filter)
      throws IOException {
    List<Extent> extents = new ArrayList<>();
    if (firstNumber >= endNumber) {
      return extents;
    }
    int position = header.limit() + firstNumber * BLOCK_BYTES;
    int endPosition =
        Math.min(header.limit() + endNumber * BLOCK_BYTES, computeTablesPosition(extentCount));
    ByteBuffer blocks = readRegion(position, endPosition - position);
    var checksums = new Checksums(blocks);
    for (int blockIndex = 0; blockIndex < blocks.limit(); blockIndex += BLOCK_BYTES) {
      int endIndex = Math.min(blockIndex + BLOCK_BYTES, blocks.limit()) - Integer.BYTES;
      checkIntegrity(
          blocks.getInt(endIndex) == checksums.computeChecksum(blockIndex, endIndex - blockIndex));
      for (int index = blockIndex; index < endIndex; index += Extent.ENTRY_BYTES) {
        if (filter.test(blocks.getLong(index))) {
          extents.add(Extent.readFrom(blocks.position(index)));
        }
      }
    }
    return extents;
  }

  private static int countBlocks(int extentCount) {
    return Math.ceilDiv(extentCount, EXTENTS_PER_BLOCK);
  }

  private static int getKeyIndex(int blockNumber) {
    return KEYS_INDEX + blockNumber * Long.BYTES;
  }

  private static int computeHeaderBytes(int extentCount) {
    return getKeyIndex(countBlocks(extentCount));
  }

  private static int computeTablesPosition(int extentCount) {
    return computeHeaderBytes(extentCount)
        + extentCount * Extent.ENTRY_BYTES
        + countBlocks(extentCount) * Integer.BYTES;
  }

  private static int computeHeaderChecksum(Checksums checksums, int extentCount) {
    return checksums.computeChecksum(
        VERSION_INDEX, computeHeaderBytes(extentCount) - VERSION_INDEX);
  }

  /** Includes the extent's identity, because a rebuilt index has other table positions. */
  private static int computeTableChecksum(Checksums checksums, int index, Extent extent) {
    return checksums.computeKeyedChecksum(
        index, getTableBytes(extent), Hashes.mixBits(extent.segmentNumber()) + extent.baseOffset());
  }

  private static int getTableBytes(Extent extent) {
    return extent.chunkCount() * ChunkTable.ENTRY_BYTES;
  }

  private ByteBuffer readRegion(int position, int sizeBytes) throws IOException {
    if (loadedContents != null) {
      checkIntegrity(sizeBytes <= loadedContents.limit() - position);
      return loadedContents.slice(position, sizeBytes);
    }
    ByteBuffer region = ByteBuffer.allocate(sizeBytes);
    checkIntegrity(file.read(region, position) == sizeBytes);
    return region.clear();
  }

  private void checkIntegrity(boolean intact) {
    if (!intact) {
      throw new MalformedDataException(
          "the index of fileNumber=%d is damaged or does not have version=%d"
              .formatted(fileNumber, VERSION));
    }
  }
}
