package io.seglog.storage.read;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.OpenFiles;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * A read thread with its open files. They are closed after each tick, so an idle store holds no
 * descriptor, and reads soon notice a file that was deleted or replaced. Confined to the loop.
 */
final class ReadWorker {
  private final DiskWorker worker;
  private final OpenFiles openFiles;
  private boolean mayHaveOpenFiles;

  ReadWorker(StoreContext context, String role) {
    worker = context.createWorker(role);
    openFiles = new OpenFiles(context.directory());
  }

  void submitRead(
      DiskRead read, Consumer<DiskRead.Outcome> onSuccess, Consumer<IOException> onError) {
    mayHaveOpenFiles = true;
    worker.submitQuery(() -> read.readBatches(openFiles), onSuccess, onError);
  }

  /** Runs {@code callback}, possibly inline, once the files of all earlier reads are closed. */
  void closeFiles(Runnable callback) {
    if (mayHaveOpenFiles) {
      mayHaveOpenFiles = false;
      worker.submitTask(openFiles::close, callback, _ -> callback.run());
    } else {
      callback.run();
    }
  }
}
