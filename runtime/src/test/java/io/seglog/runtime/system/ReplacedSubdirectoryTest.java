package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.seglog.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another directory appears at the path of a store, as it does at a late mount there. */
final class ReplacedSubdirectoryTest {
  @TempDir Path root;

  @Test
  void changesNothingInDirectoryThatReplacedStore() throws IOException {
    try (var disk = new FileSystemDisk(root)) {
      disk.createDirectory("segments-0");
      var catalog = new AtomicFile(disk, "segments-0/catalog", 1);
      catalog.writePayload(new byte[1]);
      Path store = root.resolve("segments-0");
      Files.move(store, root.resolve("covered"));
      Files.createDirectory(store);

      IOException error = catchIOException(() -> catalog.writePayload(new byte[2]));

      assertThat(store).as("after a write with error=%s", error).isEmptyDirectory();
    }
  }
}
