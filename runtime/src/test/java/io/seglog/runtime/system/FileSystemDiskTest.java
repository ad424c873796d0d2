package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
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
  @EnabledOnOs(OS.LINUX)
  void readsRegionsConcurrentlyAndReportsShortOrFailedRequests(@TempDir Path directory)
      throws IOException {
    int blockBytes = Disk.BLOCK_SIZE_BYTES;
    byte[] contents = new byte[300 * blockBytes];
    new SplittableRandom(1).nextBytes(contents);
    // More regions than one submission takes, in descending order.
    List<DiskFile.Region> regions = new ArrayList<>();
    ByteBuffer expected = ByteBuffer.allocate(contents.length);
    for (int block = 297; block >= 0; block -= 3) {
      int sizeBytes = (1 + block % 2) * blockBytes;
      regions.add(new DiskFile.Region((long) block * blockBytes, sizeBytes));
      expected.put(contents, block * blockBytes, sizeBytes);
    }
    ByteBuffer memory = ByteBuffer.allocateDirect(contents.length).alignedSlice(blockBytes);
    try (var disk = new FileSystemDisk(directory);
        DiskFile file = disk.openFile("data", Disk.OpenOption.CREATE, Disk.OpenOption.DIRECT)) {
      file.write(ByteBuffer.wrap(contents), 0);

      for (long position : new long[] {contents.length - blockBytes, -blockBytes}) {
        var invalidRegions = List.of(regions.get(1), new DiskFile.Region(position, 2 * blockBytes));
        assertThat(file.tryReadRegions(invalidRegions, memory)).isFalse();
      }
      assertThat(file.tryReadRegions(regions, memory)).isTrue();
      assertThat(memory.limit(expected.position())).isEqualTo(expected.flip());
      assertThatThrownBy(() -> file.tryReadRegions(regions, memory.slice(0, blockBytes)))
          .isInstanceOf(IndexOutOfBoundsException.class);
      disk.deleteFile("data");
      assertThat(file.tryReadRegions(regions, memory)).isFalse();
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
