package io.seglog.benchmarks.comparison;

import io.seglog.cli.bench.Benchmark;
import io.seglog.cli.bench.LoadOptions;
import io.seglog.cli.launcher.CpuAffinity;
import io.seglog.cli.output.Terminal;
import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.KafkaDriver;
import io.seglog.runtime.config.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Does for a temporary Kafka or Pulsar cluster what {@code seglog bench --json} does for Seglog.
 */
public final class PeerBenchCommand implements Callable<Integer> {
  @Parameters Contender contender = Contender.KAFKA;
  @Mixin LoadOptions load = new LoadOptions();

  @Option(names = "--kafka-property")
  Map<String, String> kafkaProperties = new LinkedHashMap<>();

  @Option(names = "--temp-dir")
  Path temporaryDirectory = Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerBenchCommand())
            .registerConverter(Duration.class, text -> Duration.ofNanos(Units.parseNanos(text)))
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    var benchmark =
        new Benchmark(load, load.createTopicSet(), Terminal.createStandard(), /* json= */ true);
    try (var processes =
            new PeerProcesses(
                contender == Contender.PULSAR ? "pulsar" : "kafka", temporaryDirectory);
        Driver driver = startPeer(processes)) {
      CpuAffinity.pinToRemainingCores(PeerProcesses.BROKER_COUNT * PeerProcesses.CORES_PER_NODE);
      benchmark.runBenchmark(driver, processes::listProcesses);
    }
    return 0;
  }

  private Driver startPeer(PeerProcesses processes) throws IOException {
    return contender == Contender.PULSAR
        ? new PulsarDriver(PulsarCluster.startCluster(processes))
        : new KafkaDriver(
            KafkaCluster.startCluster(processes, contender == Contender.KAFKA_FSYNC),
            kafkaProperties);
  }
}
