package io.seglog.storage.format;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The last block of a data file. The store destroys it before it overwrites or truncates any other
 * block of an indexed file, so a sequential copy with the original tail has none of those changes.
 */
public final class FileTail {
  /** The checksum of a tail of zeros, which proves nothing because it equals a copy's padding. */
  public static final int NO_CHECKSUM = 0;

  private static final int ZEROS_CHECKSUM =
      new Checksums(ByteBuffer.allocate(BLOCK_SIZE_BYTES)).computeChecksum(0, BLOCK_SIZE_BYTES);

  private FileTail() {}

  /** Returns the position of the tail in a data file of {@code sizeBytes}. */
  public static int getPosition(int sizeBytes) {
    return Math.max(0, Frame.alignToBlock(sizeBytes) - BLOCK_SIZE_BYTES);
  }

  /** Returns the checksum of the last block of {@code blocks}. */
  public static int computeChecksum(ByteBuffer blocks) {
    return new Checksums(blocks).computeChecksum(getPosition(blocks.limit()), BLOCK_SIZE_BYTES)
        ^ ZEROS_CHECKSUM;
  }

  /** Reads the tail of a data file of {@code sizeBytes}. Absent bytes count as zeros. Blocks. */
  public static int readChecksum(DiskFile file, int sizeBytes) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
    file.read(block, getPosition(sizeBytes));
    return computeChecksum(block.clear());
  }

  /**
   * Overwrites the tail with repetitions of {@code fileTag}, which differ from any earlier contents
   * of a recycled file. Blocks.
   *
   * @param block aligned memory of one block
   */
  public static void overwriteTail(DiskFile file, int sizeBytes, long fileTag, ByteBuffer block)
      throws IOException {
    while (block.hasRemaining()) {
      block.putLong(fileTag);
    }
    file.write(block.flip(), getPosition(sizeBytes));
  }
}
