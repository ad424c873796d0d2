package io.seglog.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Chooses the JVM options of brokers that share a host with the given cores and memory. */
record JvmSizing(int hostCoreCount, long hostMemoryBytes) {
  private static final long MIB = 1 << 20;
  private static final long MIN_MEMORY_BYTES = 96 * MIB;
  private static final long MAX_MEMORY_BYTES = 4096 * MIB;
  private static final long SMALL_MEMORY_BYTES = 512 * MIB;
  private static final int MAX_CORE_COUNT = 4;
  // With more brokers per core, the optimizing compiler uses more CPU and memory than it saves.
  private static final int MAX_OPTIMIZED_BROKERS_PER_CORE = 2;

  static JvmSizing detectHost() {
    return new JvmSizing(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Gives half of the host to the brokers, and leaves half to clients and the page cache. */
  List<String> createJvmOptions(ClusterOptions options, int brokerCount) {
    int coreCount =
        options.pinnedCoreCount() > 0
            ? options.pinnedCoreCount()
            : Math.clamp(hostCoreCount / 2 / brokerCount, 1, MAX_CORE_COUNT);
    long memoryBytes =
        options.memoryBytes() > 0
            ? options.memoryBytes()
            : Math.clamp(hostMemoryBytes / 2 / brokerCount, MIN_MEMORY_BYTES, MAX_MEMORY_BYTES);
    long heapMib = memoryBytes / 2 / MIB;
    boolean small = memoryBytes <= SMALL_MEMORY_BYTES;
    var jvmOptions =
        new ArrayList<>(
            List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseCompactObjectHeaders",
                // A write to the memory-mapped counters file can block a safepoint on a busy disk.
                "-XX:+PerfDisableSharedMem",
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Xmx" + heapMib + "m",
                "-Xms" + (small ? 16 : heapMib / 4) + "m",
                "-XX:MaxDirectMemorySize=" + heapMib + "m"));
    // The JVM rejects two collectors instead of using the last one.
    if (options.jvmOptions().stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      jvmOptions.add(small || coreCount == 1 ? "-XX:+UseSerialGC" : "-XX:+UseG1GC");
    }
    if (brokerCount > hostCoreCount * MAX_OPTIMIZED_BROKERS_PER_CORE) {
      jvmOptions.add("-XX:TieredStopAtLevel=1");
    }
    jvmOptions.addAll(options.jvmOptions());
    return jvmOptions;
  }
}
