package io.seglog.storage;

import io.seglog.runtime.Disk.OpenOption;
import io.seglog.runtime.DiskFile;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes frames to the current log file with direct, synced writes. Confined to the log worker. */
final class LogFileWriter implements Closeable {
  private final StoreContext context;
  private final AlignedBuffer buffer;
  private @Nullable DiskFile file;

  LogFileWriter(StoreContext context) {
    this.context = context;
    buffer = context.createBuffer();
  }

  /** Switches to a new log file with a durable directory entry, reusing a spare file if given. */
  void startFile(long fileNumber, @Nullable Long spareFileNumber) throws IOException {
    closeFile();
    StoreDirectory directory = context.directory();
    if (spareFileNumber != null) {
      directory
          .disk()
          .renameFile(
              directory.getFilePath(spareFileNumber, FileType.SPARE),
              directory.getFilePath(fileNumber, FileType.LOG));
      context.metrics().recycledFiles.increment();
    }
    file =
        directory.openFile(
            fileNumber, FileType.LOG, OpenOption.CREATE, OpenOption.DIRECT, OpenOption.SYNC_WRITES);
    directory.syncEntries();
  }

  void writeFrame(PendingFrame frame, long fileTag, int position) throws IOException {
    Objects.requireNonNull(file).write(frame.encodeFrame(buffer, fileTag), position);
    context.metrics().writtenBytes.add(frame.getSizeBytes());
    if (frame.getPayloadBytes() > context.limits().cacheBytes()) {
      // One oversized batch must not raise the memory use of a small broker permanently.
      buffer.close();
    }
  }

  @Override
  public void close() throws IOException {
    buffer.close();
    closeFile();
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
