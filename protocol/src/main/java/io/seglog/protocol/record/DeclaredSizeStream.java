package io.seglog.protocol.record;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Fails at the end of a frame's content if that differs from the size in the frame's header. */
final class DeclaredSizeStream extends FilterInputStream {
  private final long declaredBytes;
  private long contentBytes;

  DeclaredSizeStream(InputStream content, long declaredBytes) {
    super(content);
    this.declaredBytes = declaredBytes;
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    countBytes(value < 0 ? -1 : 1);
    return value;
  }

  @Override
  public int read(byte[] destination, int index, int maxBytes) throws IOException {
    int readBytes = in.read(destination, index, maxBytes);
    countBytes(readBytes);
    return readBytes;
  }

  private void countBytes(int readBytes) throws IOException {
    if (readBytes >= 0) {
      contentBytes += readBytes;
    } else if (contentBytes != declaredBytes) {
      throw new IOException(
          "frame has contentBytes=%d, but declares %d".formatted(contentBytes, declaredBytes));
    }
  }
}
