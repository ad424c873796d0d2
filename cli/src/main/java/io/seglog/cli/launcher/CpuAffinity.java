package io.seglog.cli.launcher;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides this process's cores between brokers and clients, with Linux's {@code taskset}. */
public final class CpuAffinity {
  private static final String STATUS_KEY = "Cpus_allowed_list:";

  private CpuAffinity() {}

  /**
   * Pins this process to the cores that follow the first {@code brokerCoreCount}, which brokers
   * use. Returns the number of those cores; if it is 0, the affinity is unchanged.
   */
  public static int pinToRemainingCores(int brokerCoreCount) {
    List<Integer> cores = readAllowedCores().stream().skip(brokerCoreCount).toList();
    if (!cores.isEmpty()) {
      String pid = String.valueOf(ProcessHandle.current().pid());
      BrokerProcesses.runTool("taskset", "-apc", formatCoreList(cores.stream()), pid);
    }
    return cores.size();
  }

  /** Returns the command prefix that pins a broker. Brokers share cores if there are too few. */
  public static List<String> createCommandPrefix(int brokerId, int coreCount) {
    List<Integer> allowedCores = readAllowedCores();
    Stream<Integer> cores =
        IntStream.range(brokerId * coreCount, (brokerId + 1) * coreCount)
            .mapToObj(index -> allowedCores.get(index % allowedCores.size()));
    return List.of("taskset", "-c", formatCoreList(cores));
  }

  /** Parses a list such as {@code 0-3,8}. */
  static List<Integer> parseCoreList(String text) {
    return Arrays.stream(text.strip().split(","))
        .map(interval -> interval.split("-", 2))
        .flatMapToInt(bounds ->
            IntStream.rangeClosed(
                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
        .boxed()
        .toList();
  }

  private static String formatCoreList(Stream<Integer> cores) {
    return cores.map(String::valueOf).collect(joining(","));
  }

  private static List<Integer> readAllowedCores() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(STATUS_KEY))
          .map(line -> parseCoreList(line.substring(STATUS_KEY.length())))
          .findFirst()
          .orElseThrow(() -> new IOException("/proc/self/status has no " + STATUS_KEY));
    } catch (IOException e) {
      throw new LauncherException("--cores-per-broker requires Linux", e);
    }
  }
}
