package io.seglog.protocol;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Cuts a stream into chunks of one size, in one buffer. Only the last chunk can be shorter. */
public final class ChunkedOutputStream extends OutputStream {
  /** The receiver of the chunks. */
  public interface Sink {
    /** {@code chunk} starts at {@code offset} of the stream, and is valid only during the call. */
    void writeChunk(ByteBuffer chunk, long offset) throws IOException;
  }

  private final ByteBuffer buffer;
  private final Sink sink;
  private long chunkOffset;

  public ChunkedOutputStream(int chunkSizeBytes, Sink sink) {
    buffer = ByteBuffer.allocate(chunkSizeBytes);
    this.sink = sink;
  }

  public long getSizeBytes() {
    return chunkOffset + buffer.position();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      int partBytes = Math.min(length - copiedBytes, buffer.remaining());
      buffer.put(bytes, offset + copiedBytes, partBytes);
      copiedBytes += partBytes;
      if (!buffer.hasRemaining()) {
        emitChunk();
      }
    }
  }

  /** Emits the last chunk. */
  @Override
  public void close() throws IOException {
    if (buffer.position() > 0) {
      emitChunk();
    }
  }

  private void emitChunk() throws IOException {
    sink.writeChunk(buffer.slice(0, buffer.position()), chunkOffset);
    chunkOffset += buffer.position();
    buffer.clear();
  }
}
