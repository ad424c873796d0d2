package io.seglog.metadata.hosting.store;

import com.google.protobuf.ByteString;
import io.seglog.protocol.ChunkedOutputStream;
import io.seglog.runtime.disk.BadSectorMaskingFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Reads and writes a file in {@link BlockFormat}. */
final class BlockFile implements Closeable {
  /** Limits the direct buffer that the JDK caches per thread for I/O on heap buffers. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  /** A block's contents. They are streamed, because one block can hold a shard's whole log. */
  interface Payload {
    /** Writes the same bytes in every call. */
    void writeTo(OutputStream output) throws IOException;
  }

  /** Reads a file in aligned windows of {@link #MAX_TRANSFER_BYTES}, and retains only the last. */
  private static final class WindowedSource implements BlockFormat.Source {
    private final DiskFile file;
    private final int fileSizeBytes;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private int windowPosition;

    WindowedSource(DiskFile file) throws IOException {
      this.file = file;
      fileSizeBytes = Math.toIntExact(file.getSizeBytes());
    }

    @Override
    public int getSizeBytes() {
      return fileSizeBytes;
    }

    @Override
    public ByteBuffer readRegion(int position, int sizeBytes) throws IOException {
      ByteBuffer region = ByteBuffer.allocate(sizeBytes);
      while (region.hasRemaining()) {
        int offset = loadWindow(position + region.position());
        region.put(window.slice(offset, Math.min(region.remaining(), window.limit() - offset)));
      }
      return region.flip();
    }

    /** Returns the offset of {@code position} in the window. */
    private int loadWindow(int position) throws IOException {
      if (position < windowPosition || position - windowPosition >= window.limit()) {
        windowPosition = position - position % MAX_TRANSFER_BYTES;
        window = ByteBuffer.allocate(Math.min(MAX_TRANSFER_BYTES, fileSizeBytes - windowPosition));
        file.read(window.duplicate(), windowPosition);
      }
      return position - windowPosition;
    }
  }

  private final DiskFile file;
  private final long salt;
  private long endPosition;
  private long allocatedBytes;
  private ByteString trailer = ByteString.EMPTY;

  /** Takes ownership of {@code file}. */
  BlockFile(DiskFile file, long salt) {
    this.file = file;
    this.salt = salt;
  }

  /** Reports a bad sector like damaged bytes. */
  static byte[] readFile(Disk disk, String path) throws IOException {
    try (DiskFile file = new BadSectorMaskingFile(disk.openFile(path), disk, path)) {
      var bytes = new byte[Math.toIntExact(file.getSizeBytes())];
      for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
        file.read(sliceTransfer(ByteBuffer.wrap(bytes), offset), offset);
      }
      return bytes;
    }
  }

  /** Holds one block at a time, and reports a bad sector like damaged bytes. */
  static void streamRuns(Disk disk, String path, BlockFormat.RunConsumer consumer)
      throws IOException {
    try (DiskFile file = new BadSectorMaskingFile(disk.openFile(path), disk, path)) {
      BlockFormat.parseRuns(path, new WindowedSource(file), consumer);
    }
  }

  long getSizeBytes() {
    return endPosition;
  }

  /** Sets the block that accompanies later end markers, and is read only after damage. */
  void setTrailer(ByteString trailer) {
    this.trailer = trailer;
  }

  /** Replaces the contents durably, but not atomically. */
  void writeContents(List<Payload> blocks) throws IOException {
    file.truncate(0);
    endPosition = 0;
    appendSectors(BlockFormat.encodeFileHeader(BlockFormat.VERSION, salt), _ -> {}, 0);
    for (Payload block : blocks) {
      writeBlock(block);
    }
    writeEndMarker();
    allocatedBytes = endPosition + Disk.BLOCK_SIZE_BYTES;
    file.sync();
  }

  /**
   * Durably appends one block, over the end marker. If the file has to grow, it also gets {@code
   * growthBytes} of zeros. Later blocks overwrite them, so their syncs change no file system
   * metadata.
   */
  void appendBlock(Payload block, int growthBytes) throws IOException {
    writeBlock(block);
    if (endPosition >= allocatedBytes) {
      // A large write creates large page cache folios, and each block would dirty a whole one.
      allocatedBytes = endPosition;
      while (allocatedBytes < endPosition + growthBytes) {
        file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE_BYTES), allocatedBytes);
        allocatedBytes += Disk.BLOCK_SIZE_BYTES;
      }
    }
    file.sync();
    // The marker shows that the last block was synced, and needs no sync of its own.
    writeEndMarker();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeBlock(Payload block) throws IOException {
    var checksum = new CRC32C();
    var output =
        new ChunkedOutputStream(Disk.BLOCK_SIZE_BYTES, (chunk, _) -> checksum.update(chunk));
    block.writeTo(output);
    output.close();
    int payloadBytes = Math.toIntExact(output.getSizeBytes());
    appendSectors(
        BlockFormat.encodeHeader(salt, endPosition, payloadBytes, (int) checksum.getValue()),
        block,
        payloadBytes);
  }

  private void writeEndMarker() throws IOException {
    ByteBuffer trailerHeader =
        BlockFormat.encodeBlockHeader(
            salt,
            endPosition + BlockFormat.BLOCK_HEADER_BYTES,
            trailer.asReadOnlyByteBuffer().slice());
    ByteString suffix =
        trailer.isEmpty() ? trailer : ByteString.copyFrom(trailerHeader).concat(trailer);
    writeSectors(BlockFormat.encodeEndMarker(salt, endPosition), suffix::writeTo, suffix.size());
  }

  private void appendSectors(ByteBuffer header, Payload payload, int payloadBytes)
      throws IOException {
    endPosition += writeSectors(header, payload, payloadBytes);
  }

  /** Writes whole sectors at the end, so the file system reads none, and returns their size. */
  private int writeSectors(ByteBuffer header, Payload payload, int payloadBytes)
      throws IOException {
    int usedBytes = header.remaining() + payloadBytes;
    int alignedBytes = BlockFormat.alignUp(usedBytes, Disk.BLOCK_SIZE_BYTES);
    var output =
        new ChunkedOutputStream(
            Math.min(alignedBytes, MAX_TRANSFER_BYTES),
            (chunk, offset) -> file.write(chunk, endPosition + offset));
    ByteString.copyFrom(header).writeTo(output);
    payload.writeTo(output);
    output.write(new byte[alignedBytes - usedBytes]);
    output.close();
    return alignedBytes;
  }

  private static ByteBuffer sliceTransfer(ByteBuffer bytes, int offset) {
    return bytes.slice(offset, Math.min(MAX_TRANSFER_BYTES, bytes.limit() - offset));
  }
}
