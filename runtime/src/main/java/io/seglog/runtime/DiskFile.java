package io.seglog.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Thread-safe; every call blocks. */
public interface DiskFile extends Closeable {
  /** Fills {@code destination}, stopping early only at the end of the file; returns the count. */
  int read(ByteBuffer destination, long position) throws IOException;

  /** Writes all remaining bytes of {@code source}, and extends the file if necessary. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes the file's contents and size durable ({@code fdatasync}). */
  void sync() throws IOException;

  long getSizeBytes() throws IOException;

  void truncate(long sizeBytes) throws IOException;
}
