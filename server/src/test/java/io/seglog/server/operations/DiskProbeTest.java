package io.seglog.server.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.storage.SegmentStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskProbeTest {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final List<String> SUBDIRECTORIES = List.of("a", "b", "c", "d", "e", "f");

  private final Set<SegmentStore.Health> observedHealths =
      EnumSet.noneOf(SegmentStore.Health.class);
  private @Nullable DiskProbe probe;

  /** The timeout is 6 samples, and a probe opens 9 files. */
  @ParameterizedTest
  @CsvSource({"1, false", "6, false", "8, true"})
  void appliesTimeoutToEachOperation(
      int samplesPerOperation, boolean isHung, @TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("identity"), "contents");
    for (String name : SUBDIRECTORIES) {
      Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("file"), "contents");
    }
    try (var disk = new FileSystemDisk(directory)) {
      probe =
          new DiskProbe(
              delayOpens(disk, samplesPerOperation),
              SUBDIRECTORIES,
              Runnable::run,
              Runnable::run,
              new Simulator(1).createEnvironment("host").clock(),
              6 * SAMPLE_NANOS);

      assertThat(probe.sampleFailure(4 * SAMPLE_NANOS)).isFalse();

      assertThat(observedHealths.contains(SegmentStore.Health.HUNG)).isEqualTo(isHung);
      assertThat(disk.listDirectory("a")).containsExactly("file");
    }
  }

  private Disk delayOpens(Disk disk, int sampleCount) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              for (int count = 0;
                  method.getName().equals("openFile") && count < sampleCount && probe != null;
                  count++) {
                probe.sampleFailure(SAMPLE_NANOS);
                observedHealths.add(probe.getHealth());
              }
              return method.invoke(disk, arguments);
            });
  }
}
