package io.seglog.storage.log;

import io.seglog.runtime.disk.Disk;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.format.StoreDirectory.FileType;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.DataFiles;
import io.seglog.storage.inventory.SpareFiles.SpareFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A log file whose directory entry may not be durable yet. The maintenance worker creates the entry
 * ahead of time, and the log worker does so if it needs the file first.
 */
final class NewLogFile {
  final DataFile file;
  private final StoreContext context;
  private final @Nullable SpareFile spareFile;
  private boolean attempted;
  private boolean created;

  NewLogFile(StoreContext context, DataFiles files, boolean expectsLargeChunks) {
    this.context = context;
    file = files.addLogFile();
    spareFile = files.spareFiles.takeNewestFile(expectsLargeChunks);
  }

  /** Returns the size that the file should reach, or stale frames would stay allocated. */
  int getAllocatedUnitCount() {
    return spareFile == null ? 0 : spareFile.unitCount();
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
    if (spareFile == null) {
      directory.openDataFile(file.name, Disk.OpenOption.CREATE).close();
    } else {
      directory.disk().renameFile(directory.getFilePath(spareFile.number(), FileType.SPARE), path);
      context.metrics().recycledFiles.increment();
    }
    directory.syncEntries();
    created = true;
  }
}
