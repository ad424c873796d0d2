package io.seglog.benchmarks.comparison;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Option;

/** The options of a benchmark that runs several systems alternately. */
final class RoundOptions {
  interface SystemRunner {
    void runSystem(String system, int round)
        throws IOException, ExecutionException, InterruptedException;
  }

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "seglog, kafka or both.")
  List<String> systems = List.of("seglog", "kafka");

  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each system.")
  int roundCount = 3;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Parent of the data directories, which hold three copies.")
  Path directory = PeerProcesses.HOME.resolve("target");

  void runRounds(SystemRunner runner) throws IOException, ExecutionException, InterruptedException {
    Files.createDirectories(directory);
    for (int round = 0; round < roundCount; round++) {
      for (String system : systems) {
        runner.runSystem(system, round);
      }
    }
  }
}
