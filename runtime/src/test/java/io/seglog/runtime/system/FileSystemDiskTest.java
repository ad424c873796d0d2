package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The parts of the real disk that the simulated one does not share. */
final class FileSystemDiskTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void punchesHoleWithoutChangingSizeOrAdjacentBytes(@TempDir Path directory) throws IOException {
    try (var disk = new FileSystemDisk(directory);
        DiskFile file = disk.openFile("data", Disk.OpenOption.CREATE)) {
      var expected = new byte[3 * 4096];
      Arrays.fill(expected, (byte) 1);
      file.write(ByteBuffer.wrap(expected), 0);

      assertThat(file.punchHoles(List.of(new DiskFile.Region(4096, 8192)))).isTrue();

      Arrays.fill(expected, 4096, expected.length, (byte) 0);
      assertThat(directory.resolve("data")).hasBinaryContent(expected);
    }
  }

  @Test
  void readsAfterPrefetchingBeyondEndAndAfterDelete(@TempDir Path directory) throws IOException {
    try (var disk = new FileSystemDisk(directory);
        DiskFile file = disk.openFile("data", Disk.OpenOption.CREATE)) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), 10_000);
      var regions = List.of(new DiskFile.Region(10_001, 2), new DiskFile.Region(1L << 40, 4096));

      file.prefetchRegions(regions);
      disk.deleteFile("data");
      file.prefetchRegions(regions);

      ByteBuffer contents = ByteBuffer.allocate(2);
      file.read(contents, 10_001);
      assertThat(contents.array()).containsExactly(2, 3);
    }
  }
}
