package io.seglog.storage.log;

import io.netty.buffer.Unpooled;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes frames to the current log file with direct, synced writes. Confined to the log worker. */
final class LogFileWriter implements Closeable {
  /** Zeros are written only if they have room for this many frames of the current size. */
  private static final int MIN_FRAMES_PER_PREALLOCATION = 16;

  private final StoreContext context;
  private final AlignedBuffer buffer;
  private @Nullable DiskFile file;

  /** The end of the stale frames or zeros in {@link #file}, which later frames overwrite. */
  private long allocatedBytes;

  LogFileWriter(StoreContext context) {
    this.context = context;
    buffer = context.createLongLivedBuffer();
  }

  void writeFrame(PendingFrame frame, NewLogFile logFile, int position) throws IOException {
    if (position == 0) {
      closeFile();
      logFile.createEntry();
      file =
          context
              .directory()
              .openDataFile(logFile.file.name, OpenOption.DIRECT, OpenOption.SYNC_WRITES);
      allocatedBytes = file.getSizeBytes();
    }
    DiskFile output = Objects.requireNonNull(file);
    if (position + frame.getSizeBytes() > allocatedBytes) {
      preallocateBlocks(output, position, frame.getSizeBytes());
    }
    frame.writeFrame(output, logFile.file, position, buffer);
    context.metrics().writtenBytes.add(frame.getSizeBytes());
    if (frame.getChunks().getPayloadBytes() > context.limits().cacheBytes()) {
      // One oversized batch must not raise the memory use of a small broker permanently.
      buffer.close();
    }
  }

  @Override
  public void close() throws IOException {
    buffer.close();
    closeFile();
  }

  /**
   * Writes zeros from {@code position} on if the next frame is small. A synced write that extends a
   * file also writes its inode, and so takes two to three times as long as one that overwrites.
   */
  private void preallocateBlocks(DiskFile output, int position, int frameBytes) throws IOException {
    StoreLimits limits = context.limits();
    int zeroBytes =
        Math.min(limits.getPreallocationBytes(), limits.fileBytes() - position)
            & -Disk.BLOCK_SIZE_BYTES;
    if (frameBytes <= zeroBytes / MIN_FRAMES_PER_PREALLOCATION) {
      ByteBuffer zeros = buffer.reserveBytes(zeroBytes);
      Unpooled.wrappedBuffer(zeros).setZero(0, zeroBytes);
      output.write(zeros, position);
      context.metrics().writtenBytes.add(zeroBytes);
      allocatedBytes = (long) position + zeroBytes;
    }
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
