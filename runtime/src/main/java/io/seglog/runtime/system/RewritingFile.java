package io.seglog.runtime.system;

import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A file whose {@link #sync} waits while the disk is full. A failed fsync may have discarded the
 * dirty pages, so this keeps a copy of each unsynced change, and repeats them all before it syncs
 * again. It knows only the changes that were made through it.
 */
final class RewritingFile implements DiskFile {
  static final int MAX_UNSYNCED_BYTES = 8 << 20;

  /** The size of the copies at which the file is synced early. */
  private static final int EARLY_SYNC_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 1 << 20, MAX_UNSYNCED_BYTES);

  /** Limits the direct buffer that the JDK caches per thread for I/O on heap buffers. */
  private static final int MAX_COPY_BYTES = 256 << 10;

  private interface Change {
    void applyChange() throws IOException;
  }

  private final DiskFile file;
  private final String path;
  private final ExhaustionRetrier retrier;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private int unsyncedBytes;
  private boolean needsRewrite;

  /** Takes ownership of {@code file}. */
  RewritingFile(DiskFile file, String path, ExhaustionRetrier retrier) {
    this.file = file;
    this.path = path;
    this.retrier = retrier;
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    return file.read(destination, position);
  }

  @Override
  public boolean tryReadRegions(List<Region> regions, ByteBuffer destination) {
    return file.tryReadRegions(regions, destination);
  }

  @Override
  public void prefetchRegions(List<Region> regions) throws IOException {
    file.prefetchRegions(regions);
  }

  @Override
  public synchronized boolean punchHoles(List<Region> regions) throws IOException {
    List<Region> copy = List.copyOf(regions);
    unsyncedChanges.add(() -> file.punchHoles(copy));
    return file.punchHoles(regions);
  }

  @Override
  public synchronized void write(ByteBuffer source, long position) throws IOException {
    long endPosition = position + source.remaining();
    while (source.hasRemaining()) {
      if (unsyncedBytes >= EARLY_SYNC_BYTES) {
        sync();
      }
      long copyPosition = endPosition - source.remaining();
      var copy = new byte[Math.min(source.remaining(), MAX_COPY_BYTES)];
      file.write(source.slice(source.position(), copy.length), copyPosition);
      source.get(copy);
      unsyncedChanges.add(() -> file.write(ByteBuffer.wrap(copy), copyPosition));
      unsyncedBytes += copy.length;
    }
  }

  @Override
  public synchronized void sync() throws IOException {
    // Without changes, the caller syncs the writes of another descriptor or process.
    (unsyncedChanges.isEmpty() ? ExhaustionRetrier.DISABLED : retrier)
        .runOperation(
            path,
            () -> {
              if (needsRewrite) {
                for (Change change : unsyncedChanges) {
                  change.applyChange();
                }
              }
              needsRewrite = true;
              file.sync();
              return file;
            });
    needsRewrite = false;
    unsyncedChanges.clear();
    unsyncedBytes = 0;
  }

  @Override
  public long getSizeBytes() throws IOException {
    return file.getSizeBytes();
  }

  @Override
  public synchronized void truncate(long sizeBytes) throws IOException {
    file.truncate(sizeBytes);
    unsyncedChanges.add(() -> file.truncate(sizeBytes));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
