package io.seglog.storage.read;

import java.nio.ByteBuffer;

/** Supplies the memory into which a {@link ChunkReader} reads, and receives the intact chunks. */
public interface ChunkTarget {
  /** Returns the size up to which nearby chunks are read with one request. */
  int getMaxRegionBytes();

  /** Returns {@code sizeBytes} of memory for the next read, aligned for direct I/O. */
  ByteBuffer reserveRegion(int sizeBytes);

  /** Takes a payload at {@code regionIndex} of the last region. */
  void acceptChunk(int regionIndex, int payloadBytes, int destinationIndex);
}
