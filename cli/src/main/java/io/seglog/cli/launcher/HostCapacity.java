package io.seglog.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.seglog.runtime.system.SystemHost;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The memory and the file descriptors that this host can give to new broker processes. */
record HostCapacity(
    long availableMemoryBytes, long processDescriptorLimit, long hostDescriptorLimit) {
  /** The private memory of a small broker with a few thousand active replicas. */
  private static final long BROKER_MEMORY_MIB = 100;

  /** Peers, shard leaders, data files and a few hundred clients. */
  private static final long BROKER_DESCRIPTOR_COUNT = 1024;

  private static final long UNLIMITED = 1L << 50;

  static HostCapacity detectHost() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new HostCapacity(
        Math.min(
            system.getTotalMemorySize(), readKernelLimit("/proc/meminfo", "MemAvailable:") << 10),
        Math.min(SystemHost.getMaxDescriptorCount(), UNLIMITED),
        readKernelLimit("/proc/sys/fs/file-max", ""));
  }

  /** Throws {@link LauncherException} unless {@code brokerCount} more brokers fit. */
  void requireCapacity(int brokerCount) {
    if (brokerCount * BROKER_MEMORY_MIB > availableMemoryBytes >> 20) {
      throw new LauncherException(
          "%d brokers need at least %d MiB of memory (%d MiB each), and %d MiB is available; start fewer on this host"
              .formatted(
                  brokerCount,
                  brokerCount * BROKER_MEMORY_MIB,
                  BROKER_MEMORY_MIB,
                  availableMemoryBytes >> 20));
    }
    if (processDescriptorLimit < BROKER_DESCRIPTOR_COUNT) {
      throw new LauncherException(
          "a broker needs at least %d file descriptors, and the limit is %d; raise it with ulimit -n"
              .formatted(BROKER_DESCRIPTOR_COUNT, processDescriptorLimit));
    }
    if (brokerCount * BROKER_DESCRIPTOR_COUNT > hostDescriptorLimit) {
      throw new LauncherException(
          "%d brokers need at least %d file descriptors, and the host's limit is %d; raise fs.file-max"
              .formatted(brokerCount, brokerCount * BROKER_DESCRIPTOR_COUNT, hostDescriptorLimit));
    }
  }

  /** Returns the number on the line with {@code linePrefix}. Only Linux has these files. */
  private static long readKernelLimit(String file, String linePrefix) {
    try (Stream<String> lines = Files.lines(Path.of(file))) {
      return lines
          .filter(line -> line.startsWith(linePrefix))
          .mapToLong(line -> (long) Double.parseDouble(line.replaceAll("\\D", "")))
          .findFirst()
          .orElse(UNLIMITED);
    } catch (IOException e) {
      return UNLIMITED;
    }
  }
}
