package io.seglog.storage.format;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The files that one thread has read last. Opening one costs as much CPU time as reading 200 KB. A
 * number is never reused, so a path never names another data file.
 */
public final class OpenFiles implements Closeable {
  private static final int MAX_FILE_COUNT = 8;

  private record Key(String path, boolean direct) {}

  private final StoreDirectory directory;
  private final SequencedMap<Key, DiskFile> filesByKey =
      new LinkedHashMap<>(2 * MAX_FILE_COUNT, 1, /* accessOrder= */ true);

  public OpenFiles(StoreDirectory directory) {
    this.directory = directory;
  }

  /** Returns a file that stays open until the next call. Blocks. */
  public DiskFile getFile(String path, boolean direct) throws IOException {
    var key = new Key(path, direct);
    DiskFile file = filesByKey.get(key);
    if (file == null) {
      if (filesByKey.size() == MAX_FILE_COUNT) {
        filesByKey.pollFirstEntry().getValue().close();
      }
      file = direct ? directory.openPath(path, Disk.OpenOption.DIRECT) : directory.openPath(path);
      filesByKey.put(key, file);
    }
    return file;
  }

  /** Closes all files. The object stays usable. */
  @Override
  public void close() throws IOException {
    while (!filesByKey.isEmpty()) {
      filesByKey.pollFirstEntry().getValue().close();
    }
  }
}
