package io.seglog.runtime.simulated;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The bytes of a file, as immutable blocks that copies share. A block may omit its trailing zeros.
 */
@SuppressWarnings("ReferenceEquality") // Marker blocks differ only in identity.
final class FileContents {
  /** Marks a bad sector. It is compared by identity. */
  static final byte[] UNREADABLE_BLOCK = new byte[BLOCK_SIZE_BYTES];

  /** Marks a block that takes no space. It is compared by identity. */
  static final byte[] HOLE_BLOCK = new byte[BLOCK_SIZE_BYTES];

  private static final byte[] ZERO_BLOCK = new byte[BLOCK_SIZE_BYTES];

  /** Covers the size. Bytes of the last block beyond the size are zero. */
  private final List<byte[]> blocks = new ArrayList<>();

  private long sizeBytes;
  private long holeCount;

  FileContents createCopy() {
    var copy = new FileContents();
    copy.blocks.addAll(blocks);
    copy.sizeBytes = sizeBytes;
    copy.holeCount = holeCount;
    return copy;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getAllocatedBytes() {
    return sizeBytes - holeCount * BLOCK_SIZE_BYTES;
  }

  /** Returns a copy of the whole block that contains {@code position}. */
  byte[] copyBlock(long position) {
    return Arrays.copyOf(getBlock(position), BLOCK_SIZE_BYTES);
  }

  private byte[] getBlock(long position) {
    return position < (long) blocks.size() * BLOCK_SIZE_BYTES
        ? blocks.get((int) (position / BLOCK_SIZE_BYTES))
        : ZERO_BLOCK;
  }

  /** Returns the block at {@code position} with {@code length} bytes taken from {@code source}. */
  byte[] createUpdatedBlock(long position, ByteBuffer source, int length) {
    if (length == BLOCK_SIZE_BYTES
        && source.slice(source.position(), length).equals(ByteBuffer.wrap(ZERO_BLOCK))) {
      source.position(source.position() + length);
      return ZERO_BLOCK;
    }
    byte[] block = copyBlock(position);
    source.get(block, (int) (position % BLOCK_SIZE_BYTES), length);
    int dataBytes = countDataBytes(block);
    return dataBytes == BLOCK_SIZE_BYTES ? block : Arrays.copyOf(block, dataBytes);
  }

  /** Replaces the block that contains {@code position}, and extends the file to include it. */
  void setBlock(long position, byte[] block) {
    int blockIndex = (int) (position / BLOCK_SIZE_BYTES);
    while (blocks.size() <= blockIndex) {
      blocks.add(ZERO_BLOCK);
    }
    holeCount += (block == HOLE_BLOCK ? 1 : 0) - (blocks.get(blockIndex) == HOLE_BLOCK ? 1 : 0);
    blocks.set(blockIndex, block);
    sizeBytes = Math.max(sizeBytes, position + 1);
  }

  /** Returns whether [startPosition, endPosition) overlaps a bad sector. */
  boolean hasUnreadableBlock(long startPosition, long endPosition) {
    for (long position = startPosition & -BLOCK_SIZE_BYTES;
        position < Math.min(endPosition, sizeBytes);
        position += BLOCK_SIZE_BYTES) {
      if (getBlock(position) == UNREADABLE_BLOCK) {
        return true;
      }
    }
    return false;
  }

  void markUnreadable(long position) {
    if (position < sizeBytes) {
      setBlock(position, UNREADABLE_BLOCK);
    }
  }

  int readBytes(ByteBuffer destination, long startPosition) {
    long position = startPosition;
    while (destination.hasRemaining() && position < sizeBytes) {
      int offset = (int) (position % BLOCK_SIZE_BYTES);
      int length = Math.min(destination.remaining(), BLOCK_SIZE_BYTES - offset);
      length = (int) Math.min(length, sizeBytes - position);
      byte[] block = getBlock(position);
      int storedBytes = Math.clamp((long) block.length - offset, 0, length);
      destination.put(block, Math.min(offset, block.length), storedBytes);
      destination.put(ZERO_BLOCK, 0, length - storedBytes);
      position += length;
    }
    return (int) (position - startPosition);
  }

  void truncate(long newSizeBytes) {
    if (newSizeBytes < sizeBytes) {
      byte[] lastBlock = copyBlock(newSizeBytes);
      Arrays.fill(lastBlock, (int) (newSizeBytes % BLOCK_SIZE_BYTES), BLOCK_SIZE_BYTES, (byte) 0);
      setBlock(newSizeBytes, lastBlock);
      blocks.subList((int) Math.ceilDiv(newSizeBytes, BLOCK_SIZE_BYTES), blocks.size()).clear();
      holeCount = blocks.stream().filter(block -> block == HOLE_BLOCK).count();
      sizeBytes = newSizeBytes;
    }
  }

  void flipBit(long position, int bitIndex) {
    if (position < sizeBytes && getBlock(position) != UNREADABLE_BLOCK) {
      byte[] block = copyBlock(position);
      block[(int) (position % BLOCK_SIZE_BYTES)] ^= (byte) (1 << bitIndex);
      setBlock(position, block);
    }
  }

  /** Returns a random position that is not in a block's zero padding, or -1 if there is none. */
  long chooseDataPosition(RandomGenerator random) {
    int[] blockIndexes =
        IntStream.range(0, blocks.size())
            .filter(index -> countDataBytes(blocks.get(index)) > 0)
            .toArray();
    if (blockIndexes.length == 0) {
      return -1;
    }
    int blockIndex = blockIndexes[random.nextInt(blockIndexes.length)];
    return (long) blockIndex * BLOCK_SIZE_BYTES
        + random.nextInt(countDataBytes(blocks.get(blockIndex)));
  }

  /** Returns the length of {@code block} without its trailing zeros. */
  private static int countDataBytes(byte[] block) {
    int dataBytes = block.length;
    while (dataBytes > 0 && block[dataBytes - 1] == 0) {
      dataBytes--;
    }
    return dataBytes;
  }
}
