package io.seglog.storage.log;

import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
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
    }
    frame.writeFrame(Objects.requireNonNull(file), logFile.file, position, buffer);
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

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
