package io.seglog.cli.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.server.BrokerMain;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Starts, finds and signals the operating system processes of local brokers. */
public final class BrokerProcesses {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /** Also bounds the wait for an unreadable process that has taken a broker's pid. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

  private BrokerProcesses() {}

  /** Returns the broker's process, unless it has exited or its pid belongs to another program. */
  public static Optional<ProcessHandle> findProcess(LocalBroker broker) {
    return Optional.ofNullable(broker.pid())
        .flatMap(ProcessHandle::of)
        .filter(process ->
            process.info().commandLine().orElse("").contains(createMarkerOption(broker)));
  }

  /** Sends a signal such as {@code STOP} or {@code CONT} to those of {@code brokers} that run. */
  public static void sendSignal(List<LocalBroker> brokers, String signalName) {
    // The shell's built-in kill exists on every host. A process may exit before it gets the signal.
    var command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\" || true", signalName));
    findProcesses(brokers).forEach(process -> command.add(String.valueOf(process.pid())));
    runTool(command.toArray(String[]::new));
  }

  /** Sends SIGTERM, then SIGKILL after {@code gracePeriod}, and waits until the processes exit. */
  static void stopProcesses(List<LocalBroker> brokers, Duration gracePeriod) {
    List<ProcessHandle> processes = findProcesses(brokers);
    if (gracePeriod.isPositive() && !processes.isEmpty()) {
      processes.forEach(ProcessHandle::destroy);
      // A paused process handles SIGTERM only after it resumes.
      sendSignal(brokers, "CONT");
      waitForExit(processes, gracePeriod);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(processes, KILL_TIMEOUT)) {
      throw LauncherException.createTimeout(
          "not all of the processes %s exited within %d s of SIGKILL"
              .formatted(processes, KILL_TIMEOUT.toSeconds()));
    }
    // A broker that exits by itself loses its command line before it releases its ports.
    waitForExit(
        brokers.stream()
            .flatMap(
                broker -> Optional.ofNullable(broker.pid()).flatMap(ProcessHandle::of).stream())
            .filter(process -> process.info().commandLine().isEmpty())
            .toList(),
        EXIT_TIMEOUT);
  }

  /**
   * Starts a broker on this JVM's class path.
   *
   * @param detached whether the process gets its own session, which the terminal's signals do not
   *     reach
   */
  static Process startProcess(ClusterState state, LocalBroker broker, boolean detached)
      throws IOException {
    BrokerConfigFiles.writeConfig(state, broker);
    ClusterOptions options = state.options();
    var command = new ArrayList<String>();
    if (detached) {
      command.add(isOnPath("setsid") ? "setsid" : "nohup");
    }
    if (options.pinnedCoreCount() > 0) {
      command.addAll(
          CpuAffinity.createCommandPrefix(
              options.getLocalIndex(broker.id()), options.pinnedCoreCount()));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(createMarkerOption(broker));
    JvmSizing sizing = JvmSizing.detectHost();
    boolean isSmallNode = sizing.isSmallNode(options, state.brokers().size());
    command.addAll(
        new AotCache(Path.of(broker.configFile()).resolveSibling(".")).getJvmOptions(isSmallNode));
    command.addAll(sizing.createJvmOptions(options, state.brokers().size()));
    command.addAll(List.of(BrokerMain.class.getName(), broker.configFile()));
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(new File(broker.logFile())))
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    // By default glibc creates up to 8 arenas per host core, each of which retains freed memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    if (!isSmallNode && command.contains(JvmSizing.HUGE_PAGES_OPTION)) {
      // The JVM option covers only the heap, not the tail cache and the other direct buffers.
      builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    }
    return builder.start();
  }

  static void runTool(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new LauncherException(command[0] + " failed: " + output.strip());
      }
    } catch (IOException e) {
      throw new LauncherException("cannot run " + command[0], e);
    }
  }

  /** The marker is the first option, because the JDK reads only the start of a command line. */
  private static String createMarkerOption(LocalBroker broker) {
    return "-Dseglog.launched=" + broker.configFile();
  }

  public static List<ProcessHandle> findProcesses(List<LocalBroker> brokers) {
    return brokers.stream().flatMap(broker -> findProcess(broker).stream()).toList();
  }

  private static boolean waitForExit(List<ProcessHandle> processes, Duration timeout) {
    return Polling.waitUntil(
        timeout, () -> processes.stream().allMatch(BrokerProcesses::hasExited));
  }

  /** A zombie counts as exited, because the init process of a container may never reap it. */
  private static boolean hasExited(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !process.isAlive()
          || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException e) {
      return !process.isAlive();
    }
  }

  private static boolean isOnPath(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }
}
