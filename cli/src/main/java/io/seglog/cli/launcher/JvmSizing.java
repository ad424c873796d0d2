package io.seglog.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.seglog.server.HeapTrimmer;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the JVM options and settings of brokers that share a host with the given cores and
 * memory.
 */
record JvmSizing(int hostCoreCount, long hostMemoryBytes) {
  static final String HUGE_PAGES_OPTION = "-XX:+UseTransparentHugePages";

  private static final long MIB = 1 << 20;
  private static final long MIN_MEMORY_BYTES = 96 * MIB;
  private static final long MAX_MEMORY_BYTES_PER_CORE = 1024 * MIB;
  private static final long SMALL_MEMORY_BYTES = 512 * MIB;
  private static final long SMALL_NODE_MEMORY_BYTES = 256 * MIB;
  private static final List<String> SMALL_NODE_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-Dio.netty.buffer.checkAccessible=false",
          "-Xmn8m",
          "-XX:MinHeapFreeRatio=10",
          "-XX:MaxHeapFreeRatio=20",
          "-XX:-ShrinkHeapInSteps",
          "-D" + HeapTrimmer.THRESHOLD_PROPERTY + "=" + 44 * MIB,
          "-XX:TrimNativeHeapInterval=10000");

  private static final int YOUNG_MIB_PER_CORE = 64;

  /** A broker with fewer cores has the memory limit of this many. */
  private static final int MIN_SIZED_CORE_COUNT = 4;

  // With more brokers per core, the optimizing compiler uses more CPU and memory than it saves.
  private static final int MAX_OPTIMIZED_BROKERS_PER_CORE = 2;

  /** A round costs a small node about 0.7 ms, so all rounds of a core take a fifth of it. */
  private static final long ROUND_MICROS_PER_BROKER = 3500;

  /** Longer rounds bring the p99 near 50 ms. */
  private static final long MAX_ROUND_MICROS = 10_000;

  /** With this ratio, the round reaches its limit at a busy share of a sixth. */
  private static final int FRAME_INTERVALS_PER_ROUND = 2;

  static JvmSizing detectHost() {
    return new JvmSizing(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Returns whether the brokers get the profile that minimizes memory and compiler CPU. */
  boolean isSmallNode(ClusterOptions options, int brokerCount) {
    return getMemoryBytes(options, brokerCount) <= SMALL_NODE_MEMORY_BYTES;
  }

  /** Returns the settings of a small node, which shares its core with other brokers. */
  Map<String, String> createSmallNodeSettings(int brokerCount) {
    // Unlike the other budgets, the cache is always full.
    var settings =
        new TreeMap<>(Map.of("storage.cache.bytes", "8MiB", "storage.read.threads", "1"));
    if (brokerCount > hostCoreCount) {
      long roundMicros =
          Math.min(MAX_ROUND_MICROS, ROUND_MICROS_PER_BROKER * brokerCount / hostCoreCount);
      settings.put("network.round.limit", roundMicros + "us");
      settings.put("network.frame.interval", roundMicros / FRAME_INTERVALS_PER_ROUND + "us");
    }
    return settings;
  }

  private long getMemoryBytes(ClusterOptions options, int brokerCount) {
    if (options.memoryBytes() > 0) {
      return options.memoryBytes();
    }
    boolean oversubscribed = brokerCount > hostCoreCount * MAX_OPTIMIZED_BROKERS_PER_CORE;
    int sizedCoreCount = Math.max(MIN_SIZED_CORE_COUNT, getCoreShare(options, brokerCount));
    return Math.clamp(
        hostMemoryBytes / 2 / brokerCount,
        MIN_MEMORY_BYTES,
        oversubscribed ? SMALL_NODE_MEMORY_BYTES : sizedCoreCount * MAX_MEMORY_BYTES_PER_CORE);
  }

  private int getCoreShare(ClusterOptions options, int brokerCount) {
    return options.pinnedCoreCount() > 0
        ? options.pinnedCoreCount()
        : Math.max(1, hostCoreCount / 2 / brokerCount);
  }

  /** Gives half of the host to the brokers, and leaves half to clients and the page cache. */
  List<String> createJvmOptions(ClusterOptions options, int brokerCount) {
    int coreCount =
        options.pinnedCoreCount() == 0 && isSmallNode(options, brokerCount)
            ? 1
            : getCoreShare(options, brokerCount);
    long memoryBytes = getMemoryBytes(options, brokerCount);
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
                // By default, each few megabytes of compiled code trigger a full serial collection.
                "-XX:SweeperThreshold=90",
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Xmx" + heapMib + "m",
                "-Xms" + (small ? 16 : heapMib / 4) + "m",
                "-XX:MaxDirectMemorySize=" + heapMib + "m"));
    // The JVM rejects two collectors instead of using the last one.
    if (options.jvmOptions().stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      jvmOptions.add(small || coreCount == 1 ? "-XX:+UseSerialGC" : "-XX:+UseG1GC");
    }
    if (isSmallNode(options, brokerCount)) {
      jvmOptions.addAll(SMALL_NODE_OPTIONS);
    } else if (!small) {
      jvmOptions.addAll(readLargeNodeOptions());
      if (coreCount == 1) {
        // On one busy core, compilers with a low priority leave the code interpreted.
        jvmOptions.add("-XX:ThreadPriorityPolicy=0");
      }
      jvmOptions.add("-Xmn" + Math.min(heapMib / 8, (long) YOUNG_MIB_PER_CORE * coreCount) + "m");
    }
    // After each wakeup the TLB is cold, so huge pages matter most to a broker with little load.
    if (System.getProperty("os.name").equals("Linux")) {
      jvmOptions.add(HUGE_PAGES_OPTION);
    }
    jvmOptions.addAll(options.jvmOptions());
    return jvmOptions;
  }

  private static List<String> readLargeNodeOptions() {
    try (var reader =
        new InputStreamReader(
            JvmSizing.class.getResourceAsStream("/broker.jvm-options"), StandardCharsets.UTF_8)) {
      return reader.readAllLines().stream().filter(line -> line.startsWith("-")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
