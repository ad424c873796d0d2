package io.seglog.runtime.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** An open file of a {@link Disk}. Thread-safe; every call blocks. */
public interface DiskFile extends Closeable {
  /** Consecutive bytes of a file. */
  record Region(long position, int sizeBytes) {}

  /** Fills {@code destination}, stopping early only at the end of the file; returns the count. */
  int read(ByteBuffer destination, long position) throws IOException;

  /**
   * Reads the block-aligned {@code regions} with concurrent direct requests, and stores them
   * consecutively in the aligned {@code destination}, whose position does not change. Returns false
   * if this file has no direct access, if the system cannot do that, or if any request fails or is
   * short. The contents of {@code destination} are then undefined, and {@link #read} reveals the
   * cause.
   */
  default boolean tryReadRegions(List<Region> regions, ByteBuffer destination) {
    return false;
  }

  /**
   * Starts to load {@code regions} into the page cache concurrently, and returns without waiting.
   * Reading them afterward triggers no read-ahead of other blocks.
   */
  void prefetchRegions(List<Region> regions) throws IOException;

  /**
   * Frees the blocks of the block-aligned {@code regions}, which then read as zeros. The size of
   * the file does not change. Returns false if the file system cannot free all of them.
   */
  boolean punchHoles(List<Region> regions) throws IOException;

  /** Writes all remaining bytes of {@code source}, and extends the file if necessary. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes the file's contents and size durable ({@code fdatasync}). */
  void sync() throws IOException;

  long getSizeBytes() throws IOException;

  void truncate(long sizeBytes) throws IOException;
}
