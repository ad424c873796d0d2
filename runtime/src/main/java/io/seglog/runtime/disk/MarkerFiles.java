package io.seglog.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Creates files of which only the name has a meaning. */
public final class MarkerFiles {
  private MarkerFiles() {}

  /** Writes one block, since a probe of the device expects data in each file. Blocks. */
  public static void createFile(Disk disk, String path) throws IOException {
    var block = new byte[Disk.BLOCK_SIZE_BYTES];
    // Incompressible, so that no file system stores it with the cached metadata.
    new SplittableRandom(0).nextBytes(block);
    try (DiskFile file = disk.openFile(path, Disk.OpenOption.CREATE)) {
      file.write(ByteBuffer.wrap(block), 0);
      file.sync();
    }
  }
}
