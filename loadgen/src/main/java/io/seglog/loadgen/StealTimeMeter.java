package io.seglog.loadgen;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Measures the time for which a hypervisor did not run this host's runnable virtual CPUs. */
final class StealTimeMeter {
  private static final Path STATISTICS_FILE = Path.of("/proc/stat");
  private static final int STEAL_FIELD_INDEX = 8;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private long lastTickCount = readTickCount();

  /** Returns the steal time of all CPUs since the last call; 0 on systems other than Linux. */
  long takeStealNanos() {
    long previousTickCount = lastTickCount;
    lastTickCount = readTickCount();
    return (lastTickCount - previousTickCount) * TICK_NANOS;
  }

  private static long readTickCount() {
    if (!Files.isReadable(STATISTICS_FILE)) {
      return 0;
    }
    try (var reader = Files.newBufferedReader(STATISTICS_FILE)) {
      return Long.parseLong(reader.readLine().split(" +", -1)[STEAL_FIELD_INDEX]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
