package io.seglog.ecosystemtests;

import io.seglog.systemtests.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts the programs that {@code bin/ecosystem-suite} has installed, and kills them on closing.
 */
final class ExternalPrograms implements AutoCloseable {
  static final Path DIRECTORY = Programs.HOME.resolve("ecosystem-tests/programs");

  private static final Path LOG_DIRECTORY =
      Programs.HOME.resolve("ecosystem-tests/target/program-logs");

  private final List<Process> processes = new ArrayList<>();

  /** Returns a command that runs a class or a source file with Kafka's jars. */
  static List<String> createJavaCommand(Object... arguments) {
    return Stream.concat(
            Stream.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx1g",
                "-XX:ActiveProcessorCount=2",
                "-Dslf4j.provider=org.slf4j.simple.SimpleServiceProvider",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-cp",
                DIRECTORY + "/kafka/target/dependency/*"),
            Stream.of(arguments).map(String::valueOf))
        .toList();
  }

  static Path getLogFile(String name) {
    return LOG_DIRECTORY.resolve(name + ".log");
  }

  Process startProgram(String name, ProcessBuilder builder) throws IOException {
    Files.createDirectories(LOG_DIRECTORY);
    processes.add(
        builder.redirectErrorStream(true).redirectOutput(getLogFile(name).toFile()).start());
    return processes.getLast();
  }

  Process startJava(String name, Object... arguments) throws IOException {
    return startProgram(name, new ProcessBuilder(createJavaCommand(arguments)));
  }

  @Override
  public void close() {
    for (Process process : processes.reversed()) {
      List<ProcessHandle> children = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }
}
