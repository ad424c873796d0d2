package io.seglog.storage.log;

import io.seglog.runtime.disk.Disk;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A log file whose directory entry may not be durable yet. The maintenance worker creates the entry
 * ahead of time, and the log worker does so if it needs the file first.
 */
final class NewLogFile {
  final DataFile file;
  private final StoreContext context;
  private final @Nullable Long spareNumber;
  private boolean attempted;
  private boolean created;

  NewLogFile(StoreContext context, DataFiles files) {
    this.context = context;
    file = files.addLogFile();
    // The newest spare file keeps the set of rewritten blocks small.
    spareNumber = files.spareNumbers.pollLast();
  }

  /** Creates the file or renames a spare file, unless that was done. Blocks. */
  synchronized void createEntry() throws IOException {
    if (created) {
      return;
    }
    StoreDirectory directory = context.directory();
    String path = directory.getDataFilePath(file.name);
    if (attempted) {
      // The retry of a failed sync can succeed without making anything durable.
      throw new IOException("an earlier attempt to create " + path + " failed");
    }
    attempted = true;
    if (spareNumber == null) {
      directory.openDataFile(file.name, Disk.OpenOption.CREATE).close();
    } else {
      directory.disk().renameFile(directory.getFilePath(spareNumber, FileType.SPARE), path);
      context.metrics().recycledFiles.increment();
    }
    directory.syncEntries();
    created = true;
  }
}
