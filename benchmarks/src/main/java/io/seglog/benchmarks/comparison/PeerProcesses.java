package io.seglog.benchmarks.comparison;

import io.seglog.cli.launcher.CpuAffinity;
import io.seglog.cli.launcher.Polling;
import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;

/** The server processes of one peer system. Closing kills them and deletes their data. */
final class PeerProcesses implements AutoCloseable {
  static final int BROKER_COUNT = 6;
  static final int CORES_PER_NODE = 2;
  static final String HOST = "127.0.0.1";
  static final Path HOME = Path.of(System.getProperty("seglog.home"));
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final Path peerDirectory;
  private final Path directory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private int nextPort = Ports.findFreeBasePort(2 * BROKER_COUNT);

  PeerProcesses(String peerName, Path temporaryDirectory) throws IOException {
    peerDirectory = HOME.resolve("benchmarks/peers").resolve(peerName);
    directory = Files.createTempDirectory(temporaryDirectory, peerName + "-cluster-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Like Seglog's processes, a peer's servers and clients get a pre-touched heap of huge pages. */
  static List<String> createJavaCommand(String heapSize) {
    var command =
        new ArrayList<>(
            List.of(
                JAVA,
                "-Xms" + heapSize,
                "-Xmx" + heapSize,
                "-XX:+UseShenandoahGC",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages",
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(PulsarDriver.JVM_OPTIONS);
    return command;
  }

  int allocatePort() {
    return nextPort++;
  }

  Path getDataDirectory(String name) {
    return directory.resolve(name);
  }

  /** Writes {@code values} over the peer's file {@code templateName}, and returns the new path. */
  String writeConfig(String templateName, Map<String, Object> values) throws IOException {
    var properties = new Properties();
    Path file = Files.createTempFile(directory, "", templateName);
    try (Reader reader = Files.newBufferedReader(peerDirectory.resolve(templateName));
        Writer writer = Files.newBufferedWriter(file)) {
      properties.load(reader);
      values.forEach((key, value) -> properties.setProperty(key, value.toString()));
      properties.store(writer, null);
    }
    return file.toString();
  }

  /**
   * Starts a JVM on the cores of a node. Its log is {@code target/NAME.log} in the peer's
   * directory.
   */
  Process startJava(String name, int nodeIndex, String heapSize, String... arguments)
      throws IOException {
    var command = new ArrayList<>(CpuAffinity.createCommandPrefix(nodeIndex, CORES_PER_NODE));
    command.addAll(createJavaCommand(heapSize));
    Collections.addAll(
        command,
        "-Dslf4j.provider=org.slf4j.simple.SimpleServiceProvider",
        "-cp",
        peerDirectory + "/target/dependency/*");
    Collections.addAll(command, arguments);
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                peerDirectory.resolve("target/" + name + "-" + nodeIndex + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  void requireSuccess(Process process) {
    if (process.onExit().join().exitValue() != 0) {
      throw new IllegalStateException(
          "a process failed; see the logs in " + peerDirectory.resolve("target"));
    }
  }

  void waitForPort(int port) {
    if (!Polling.waitUntil(START_TIMEOUT, () -> isListening(port))) {
      throw new IllegalStateException(
          "nothing listens on port " + port + " after " + START_TIMEOUT);
    }
  }

  List<ProcessHandle> listProcesses() {
    return processes.stream().filter(Process::isAlive).map(Process::toHandle).toList();
  }

  @Override
  public synchronized void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    TemporaryCluster.deleteDirectory(directory);
  }

  private boolean isListening(int port) {
    processes.stream().filter(process -> !process.isAlive()).forEach(this::requireSuccess);
    try (var _ = new Socket(InetAddress.ofLiteral(HOST), port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
