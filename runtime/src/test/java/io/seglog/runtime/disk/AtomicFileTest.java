package io.seglog.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFileTest {
  @TempDir Path directory;

  @Test
  void returnsTheLastPayloadOnlyToItsOwnVersion() throws IOException {
    try (var disk = new FileSystemDisk(directory)) {
      var file = new AtomicFile(disk, "state", 2);
      assertThat(file.readPayload()).isEmpty();
      file.writePayload(new byte[] {1, 2, 3});
      file.writePayload(new byte[] {4});
      assertThat(file.readPayload().orElseThrow()).containsExactly(4);
      assertThatThrownBy(new AtomicFile(disk, "state", 1)::readPayload)
          .hasMessageContaining("version=2");
    }
  }

  @Test
  void writesLargePayloadWithoutBufferingIt() throws IOException {
    var payload = new byte[4_000_001];
    new SplittableRandom(1).nextBytes(payload);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var disk = new FileSystemDisk(directory)) {
      var file = new AtomicFile(disk, "state", 1);
      // The first call loads classes.
      file.writePayload(new byte[1]);
      long initialBytes = threads.getCurrentThreadAllocatedBytes();

      file.writePayload(payload);

      // The disk copies each write, and releases the copies at its early syncs.
      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
          .isLessThan(payload.length + (1L << 20));
      assertThat(file.readPayload().orElseThrow()).isEqualTo(payload);
    }
  }

  @Test
  void detectsEachFlippedBit() throws IOException {
    try (var disk = new FileSystemDisk(directory)) {
      var file = new AtomicFile(disk, "state", 1);
      file.writePayload(new byte[] {1, 2, 3});
      byte[] original = Files.readAllBytes(directory.resolve("state"));
      for (int bitIndex = 0; bitIndex < original.length * Byte.SIZE; bitIndex++) {
        byte[] damaged = original.clone();
        damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
        Files.write(directory.resolve("state"), damaged);
        assertThatThrownBy(file::readPayload).isInstanceOf(MalformedDataException.class);
      }
    }
  }
}
