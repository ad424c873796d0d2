package io.seglog.systemtests;

import io.seglog.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs other programs. */
public final class Programs {
  /** The root of the checkout. */
  public static final Path HOME = Path.of(System.getProperty("seglog.home"));

  private Programs() {}

  /** Returns the command that runs {@code mainClass} on this JVM's class path. */
  public static List<String> createJavaCommand(Class<?> mainClass, String... jvmOptions) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(List.of("-XX:+PerfDisableSharedMem", "-Dio.netty.leakDetection.level=disabled"));
    command.addAll(List.of(jvmOptions));
    command.addAll(List.of("-Dseglog.home=" + HOME, "-cp", System.getProperty("java.class.path")));
    command.add(mainClass.getName());
    return command;
  }

  /** Runs a program to its end, or kills it after {@link TestCluster#TIMEOUT}. */
  public static CommandResult runProgram(ProcessBuilder builder, String input) {
    try {
      Path directory = Files.createTempDirectory("seglog-program-");
      Path outputFile = directory.resolve("output");
      Path errorFile = directory.resolve("error");
      Process process =
          builder
              .redirectInput(Files.writeString(directory.resolve("input"), input).toFile())
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile())
              .start();
      process
          .onExit()
          .completeOnTimeout(process, TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
      int exitStatus = process.destroyForcibly().onExit().join().exitValue();
      var result =
          new CommandResult(exitStatus, Files.readString(outputFile), Files.readString(errorFile));
      TemporaryCluster.deleteDirectory(directory);
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
