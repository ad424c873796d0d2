package io.seglog.benchmarks.comparison;

import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Option;

/** The options of a benchmark that runs several systems alternately. */
final class RoundOptions {
  static final int BROKER_COUNT = 3;

  interface SystemRunner {
    void runSystem(int round) throws IOException, ExecutionException, InterruptedException;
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

  static ClusterState startSeglog(TemporaryCluster cluster, Map<String, String> settings) {
    var options =
        new ClusterOptions(
            0,
            BROKER_COUNT,
            Ports.findFreeBasePort(BROKER_COUNT),
            PeerProcesses.CORES_PER_NODE,
            3L << 30,
            settings,
            List.of(),
            null);
    return cluster.getCluster().startCluster(BROKER_COUNT, options);
  }

  void runRounds(SystemRunner seglog, SystemRunner kafka)
      throws IOException, ExecutionException, InterruptedException {
    Files.createDirectories(directory);
    for (int round = 0; round < roundCount; round++) {
      for (String system : systems) {
        switch (system) {
          case "seglog" -> seglog.runSystem(round);
          case "kafka" -> kafka.runSystem(round);
          default ->
              throw new IllegalArgumentException("system=" + system + " must be seglog or kafka");
        }
      }
    }
  }
}
