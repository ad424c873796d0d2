package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A store is the mount point of a ramfs, which refuses {@code O_DIRECT}. */
@EnabledOnOs(OS.LINUX)
class MountedSubdirectoryTest {
  /** The mount exists only in the namespace of the command, and ends with it. */
  private static final String SCRIPT =
      "unshare --user --map-root-user --mount sh -c 'mount -t ramfs none store && \"$@\"' sh"
          + " \"$@\"";

  /** Runs in a second process, whose working directory is the data directory. */
  static void main() throws IOException {
    try (var disk = new FileSystemDisk(Path.of(""))) {
      disk.createDirectory("store");
      try (DiskFile file =
          disk.openFile("store/log", Disk.OpenOption.CREATE, Disk.OpenOption.DIRECT)) {
        file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE_BYTES), 0);
      }
      System.out.print(disk.listDirectory("store"));
    }
  }

  @Test
  void usesBufferedWritesOnVolumeWithoutDirectAccess(@TempDir Path directory) throws Exception {
    Files.createDirectory(directory.resolve("store"));
    assumeTrue(startWithMount(directory, "true").waitFor() == 0, "user namespaces are disabled");

    Process process =
        startWithMount(
            directory,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            MountedSubdirectoryTest.class.getName());

    assertThat(process.inputReader().readAllAsString()).endsWith("[log]");
    assertThat(process.waitFor()).isZero();
  }

  private static Process startWithMount(Path directory, String... command) throws IOException {
    var builder = new ProcessBuilder("sh", "-c", SCRIPT, "sh");
    builder.command().addAll(List.of(command));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.directory(directory.toFile()).redirectErrorStream(true).start();
  }
}
