package io.seglog.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.Disk.OpenOption;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
final class ConcurrentReadsTest {
  private static final int BLOCK_BYTES = Disk.BLOCK_SIZE_BYTES;
  private static final List<DiskFile.Region> REGIONS =
      List.of(new DiskFile.Region(0, BLOCK_BYTES), new DiskFile.Region(BLOCK_BYTES, BLOCK_BYTES));

  // From linux/prctl.h, linux/seccomp.h and linux/bpf_common.h.
  private static final int PR_SET_SECCOMP = 22;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_MODE_FILTER = 2;
  private static final long SECCOMP_RET_EPERM = 0x50001;
  private static final long SECCOMP_RET_ALLOW = 0x7fff0000;
  private static final long BPF_LOAD_NUMBER = 0x20;
  private static final long BPF_SKIP_UNLESS_EQUAL = 0x01000015;
  private static final long BPF_RETURN = 0x06;

  private final byte[] contents = new byte[2 * BLOCK_BYTES];
  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(3 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES).limit(contents.length);
  private @TempDir Path directory;

  @BeforeEach
  void createFile() throws IOException {
    new SplittableRandom(1).nextBytes(contents);
    Files.write(directory.resolve("data"), contents);
  }

  @Test
  void declinesFileWithoutDirectAccess() throws IOException {
    try (var disk = new FileSystemDisk(directory);
        DiskFile file = disk.openFile("data")) {
      assertThat(file.tryReadRegions(REGIONS, memory)).isFalse();
    }
  }

  /** The filter ends with the separate thread. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({"io_getevents, 208", "io_submit, 209"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void declinesIfSeccompDeniesSystemCall(String name, long number) throws Throwable {
    try (var disk = new FileSystemDisk(directory);
        DiskFile file = disk.openFile("data", OpenOption.DIRECT)) {
      assumeTrue(tryDenySystemCall(number), "the kernel refuses a seccomp filter for " + name);

      assertThat(file.tryReadRegions(REGIONS, memory)).isFalse();
      assertThat(file.read(memory, 0)).isEqualTo(contents.length);
      assertThat(memory.flip()).isEqualTo(ByteBuffer.wrap(contents));
    }
  }

  /** Makes the system call {@code number} fail with {@code EPERM} in the calling thread. */
  private static boolean tryDenySystemCall(long number) throws Throwable {
    MethodHandle prctl =
        Objects.requireNonNull(
            NativeFileCalls.findFunction(
                "prctl",
                FunctionDescriptor.of(
                    JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1)));
    long[] instructions = {
      BPF_LOAD_NUMBER,
      (number << 32) | BPF_SKIP_UNLESS_EQUAL,
      (SECCOMP_RET_EPERM << 32) | BPF_RETURN,
      (SECCOMP_RET_ALLOW << 32) | BPF_RETURN
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG,
              instructions.length,
              arena.allocateFrom(JAVA_LONG, instructions).address());
      return (int) prctl.invokeExact(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) == 0
          && (int) prctl.invokeExact(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program.address(), 0L, 0L)
              == 0;
    }
  }
}
