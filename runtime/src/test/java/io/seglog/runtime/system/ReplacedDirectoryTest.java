package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Another directory appears at the path of a locked one, as it does at a late mount. */
final class ReplacedDirectoryTest {
  @TempDir Path parent;

  @Test
  void changesNothingInDirectoryThatReplacedTheLockedOne() throws IOException {
    Path path = parent.resolve("data");
    try (var disk = new FileSystemDisk(path);
        DiskFile file = disk.openFile("identity", Disk.OpenOption.CREATE)) {
      Files.move(path, parent.resolve("covered"));
      Files.createDirectory(path);
      Files.createFile(path.resolve(FileSystemDisk.LOCK_FILE_NAME));
      Files.writeString(path.resolve("identity"), "volume");

      List<ThrowingCallable> operations =
          List.of(
              () -> new AtomicFile(disk, "identity", 1).writePayload(new byte[1]),
              () -> disk.deleteFile("identity"),
              () -> disk.renameFile("identity", "moved"),
              () -> disk.createDirectory("raft"),
              () -> file.punchHoles(List.of(new DiskFile.Region(0, 4096))));
      operations.forEach(operation ->
          assertThatThrownBy(operation).hasMessageContaining("replaced after the start"));

      assertThat(path.resolve("identity")).hasContent("volume");
      assertThat(path.toFile().list()).containsExactlyInAnyOrder("identity", "lock");
    }
  }

  @Test
  void refusesWritesAfterContentsAreReplaced() throws IOException {
    try (var disk = new FileSystemDisk(parent)) {
      Files.delete(parent.resolve(FileSystemDisk.LOCK_FILE_NAME));
      Files.createFile(parent.resolve(FileSystemDisk.LOCK_FILE_NAME));

      assertThatThrownBy(() -> disk.createDirectory("raft")).isInstanceOf(IOException.class);
    }
  }

  /** This covers a mount between the check of an operation and its system call. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void resolvesPathsInLockedDirectory() throws IOException {
    Path path = parent.resolve("data");
    try (var disk = new FileSystemDisk(path)) {
      assertThatThrownBy(() -> disk.openFile("absent"))
          .hasMessage(path.resolve("absent").toString());
      Files.move(path, parent.resolve("covered"));
      Files.createDirectory(path);

      Files.createFile(disk.getPinnedPath().resolve("new"));

      assertThat(path).isEmptyDirectory();
      assertThat(parent.resolve("covered/new")).exists();
    }
  }
}
