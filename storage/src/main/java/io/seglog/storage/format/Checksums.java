package io.seglog.storage.format;

import io.seglog.protocol.Hashes;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes CRC-32C checksums of regions of one buffer, without allocation. */
public final class Checksums {
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer view;

  public Checksums(ByteBuffer buffer) {
    view = buffer.duplicate();
  }

  public int computeChecksum(int index, int sizeBytes) {
    checksum.reset();
    checksum.update(view.limit(index + sizeBytes).position(index));
    return (int) checksum.getValue();
  }

  /** Returns whether the chunk at {@code index} is intact and belongs to {@code segmentNumber}. */
  public boolean isChunkValid(int index, int payloadBytes, long segmentNumber) {
    return computeChunkChecksum(index, payloadBytes, segmentNumber) == view.getInt(index);
  }

  int computeChunkChecksum(int index, int payloadBytes, long segmentNumber) {
    return computeKeyedChecksum(index + Frame.CHUNK_HEADER_BYTES, payloadBytes, segmentNumber);
  }

  /** Returns a checksum that does not match the same bytes under another {@code key}. */
  public int computeKeyedChecksum(int index, int sizeBytes, long key) {
    return computeChecksum(index, sizeBytes) ^ (int) Hashes.mixBits(key);
  }
}
