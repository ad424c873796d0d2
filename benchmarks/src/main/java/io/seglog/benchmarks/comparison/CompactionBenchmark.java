package io.seglog.benchmarks.comparison;

import static io.seglog.benchmarks.comparison.RoundOptions.BROKER_COUNT;

import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.Polling;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the compaction of one partition on three brokers of each system, alternately. */
@Command(
    name = "compaction-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Times compaction beside Kafka's cleaner, on 3 brokers of 2 cores, and verifies the"
            + " result.")
public final class CompactionBenchmark implements Callable<Integer> {
  private static final long INDEX_BYTES = 512L << 20;
  private static final Duration PROBE_DURATION = Duration.ofSeconds(10);

  @Option(names = "--records", paramLabel = "N", description = "Records in the partition.")
  int recordCount = 100_000_000;

  @Option(names = "--keys", paramLabel = "N", description = "Distinct keys, of 8 bytes each.")
  int keyCount = 10_000_000;

  @Option(names = "--value-bytes", paramLabel = "N", description = "Size of each random value.")
  int valueBytes = 100;

  @Option(names = "--compression", paramLabel = "CODEC", description = "The producer's codec.")
  String compression = "none";

  @Mixin RoundOptions rounds = new RoundOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CompactionBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    rounds.runRounds(this::runSeglog, this::runKafka);
    return 0;
  }

  private void runSeglog(int round) throws ExecutionException, InterruptedException {
    Map<String, String> settings =
        Map.of(
            "compaction.index.bytes",
            String.valueOf(INDEX_BYTES),
            "compaction.producer.delay",
            "0s");
    try (var cluster = new TemporaryCluster(rounds.directory, _ -> {})) {
      ClusterState state = RoundOptions.startSeglog(cluster, settings);
      try (SeglogClient client = SeglogClient.connect(ClientConfig.of(state.bootstrap()))) {
        measureSystem(
            "seglog",
            round,
            state.kafkaBootstrap(),
            BrokerProcesses.findProcesses(state.brokers()),
            _ ->
                IntStream.range(0, BROKER_COUNT)
                        .mapToLong(id ->
                            client
                                .getAdmin()
                                .getBrokerStatus(id, List.of("compaction_records"))
                                .join()
                                .getMetricValues(0))
                        .sum()
                    >= recordCount);
      }
    }
  }

  /** Each replica has its own cleaner. The time is that of the leader's. */
  private void runKafka(int round) throws IOException, ExecutionException, InterruptedException {
    try (var processes = new PeerProcesses("kafka", rounds.directory)) {
      String bootstrap =
          KafkaCluster.startCluster(
              processes,
              false,
              BROKER_COUNT,
              "3g",
              Map.of(
                  "log.cleaner.dedupe.buffer.size",
                  INDEX_BYTES,
                  "log.cleaner.backoff.ms",
                  100,
                  "log.cleaner.io.buffer.size",
                  2 << 20));
      measureSystem(
          "kafka",
          round,
          bootstrap,
          processes.listProcesses(),
          leaderId ->
              isClean(
                  processes
                      .getDataDirectory("broker-" + leaderId)
                      .resolve("cleaner-offset-checkpoint")));
    }
  }

  private boolean isClean(Path checkpointFile) {
    try {
      return Files.readAllLines(checkpointFile)
          .contains(CompactionWorkload.TOPIC + " 0 " + recordCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void measureSystem(
      String system,
      int round,
      String bootstrap,
      List<ProcessHandle> brokers,
      IntPredicate isCompacted)
      throws ExecutionException, InterruptedException {
    var workload =
        new CompactionWorkload(
            bootstrap,
            recordCount,
            keyCount,
            valueBytes,
            compression,
            (long) round << Integer.SIZE);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      workload.fillTopic(admin);
      int leaderId =
          admin
              .describeTopics(List.of(CompactionWorkload.TOPIC))
              .allTopicNames()
              .get()
              .values()
              .iterator()
              .next()
              .partitions()
              .getFirst()
              .leader()
              .id();
      try (var probe = new AppendProbe(bootstrap)) {
        Thread.sleep(PROBE_DURATION);
        probe.takeP99Millis();
        Thread.sleep(PROBE_DURATION);
        double idleP99Millis = probe.takeP99Millis();
        double startCpuSeconds = sumCpuSeconds(brokers);
        long startNanos = System.nanoTime();
        CompactionWorkload.setConfig(admin, "cleanup.policy", "compact");
        if (!Polling.waitUntil(
            Duration.ofHours(1), Duration.ofMillis(100), () -> isCompacted.test(leaderId))) {
          throw new IllegalStateException(
              "system=" + system + " has not compacted the topic in an hour");
        }
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
            "%s: %.1f s, %.2f million records/s, %.0f s of broker CPU, append p99 %.1f ms (%.1f ms"
                + " before)",
            system,
            seconds,
            recordCount / seconds / 1e6,
            sumCpuSeconds(brokers) - startCpuSeconds,
            probe.takeP99Millis(),
            idleP99Millis);
      }
    }
    System.out.printf(", %d keys verified%n", workload.verifyTopic());
  }

  private static double sumCpuSeconds(List<ProcessHandle> processes) {
    return processes.stream()
            .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
            .sum()
        / 1e3;
  }
}
