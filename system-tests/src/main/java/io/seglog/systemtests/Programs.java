package io.seglog.systemtests;

import io.seglog.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Runs other programs. */
public final class Programs {
  /** The root of the checkout. */
  public static final Path HOME = Path.of(System.getProperty("seglog.home"));

  private Programs() {}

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
