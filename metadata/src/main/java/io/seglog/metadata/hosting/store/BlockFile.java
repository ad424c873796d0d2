package io.seglog.metadata.hosting.store;

import com.google.protobuf.ByteString;
import io.seglog.runtime.Disk;
import io.seglog.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads and writes a file in {@link BlockFormat}. */
final class BlockFile implements Closeable {
  /** Limits the direct buffer that the JDK caches per thread for I/O on heap buffers. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final DiskFile file;
  private final long salt;
  private long endPosition;
  private long allocatedBytes;

  /** Takes ownership of {@code file}. */
  BlockFile(DiskFile file, long salt) {
    this.file = file;
    this.salt = salt;
  }

  static BlockFormat.Contents readFile(Disk disk, String path) throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      var bytes = new byte[Math.toIntExact(file.getSizeBytes())];
      for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
        file.read(sliceTransfer(ByteBuffer.wrap(bytes), offset), offset);
      }
      return BlockFormat.parseFile(path, bytes);
    }
  }

  long getSizeBytes() {
    return endPosition;
  }

  /** Replaces the contents durably, but not atomically. */
  void writeContents(List<ByteString> blocks) throws IOException {
    file.truncate(0);
    endPosition = 0;
    appendBytes(BlockFormat.encodeFileHeader(BlockFormat.VERSION, salt));
    for (ByteString block : blocks) {
      writeBlock(block);
    }
    writeEndMarker();
    allocatedBytes = endPosition + BlockFormat.BLOCK_HEADER_BYTES;
    file.sync();
  }

  /**
   * Durably appends one block, over the end marker. If the file has to grow, it also gets {@code
   * growthBytes} of zeros. Later blocks overwrite them, so their syncs change no file system
   * metadata.
   */
  void appendBlock(ByteString block, int growthBytes) throws IOException {
    writeBlock(block);
    if (endPosition + BlockFormat.BLOCK_HEADER_BYTES > allocatedBytes) {
      // A large write creates large page cache folios, and each block would dirty a whole one.
      for (int offset = 0; offset < growthBytes; offset += Disk.BLOCK_SIZE_BYTES) {
        file.write(
            ByteBuffer.allocate(Math.min(Disk.BLOCK_SIZE_BYTES, growthBytes - offset)),
            endPosition + offset);
      }
      allocatedBytes = endPosition + growthBytes;
    }
    file.sync();
    // The marker shows that the last block was synced, and needs no sync of its own.
    writeEndMarker();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeBlock(ByteString block) throws IOException {
    ByteBuffer payload = block.asReadOnlyByteBuffer().slice();
    appendBytes(BlockFormat.encodeBlockHeader(salt, endPosition, payload));
    appendBytes(payload);
  }

  private void writeEndMarker() throws IOException {
    file.write(BlockFormat.encodeEndMarker(salt, endPosition), endPosition);
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    for (int offset = 0; offset < bytes.limit(); offset += MAX_TRANSFER_BYTES) {
      file.write(sliceTransfer(bytes, offset), endPosition + offset);
    }
    endPosition += bytes.limit();
  }

  private static ByteBuffer sliceTransfer(ByteBuffer bytes, int offset) {
    return bytes.slice(offset, Math.min(MAX_TRANSFER_BYTES, bytes.limit() - offset));
  }
}
