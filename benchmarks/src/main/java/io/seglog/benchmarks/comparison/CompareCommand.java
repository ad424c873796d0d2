package io.seglog.benchmarks.comparison;

import io.seglog.loadgen.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs each system in turn, each time in new processes with new random records. */
@Command(
    name = "compare",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measures systems alternately on 6 nodes of 2 cores, and writes results.md and phases.csv.",
    footer = "  bin/compare --workloads main --systems seglog,pulsar -- --duration 20s")
public final class CompareCommand implements Callable<Integer> {
  private static final String GENERATOR_HEAP_SIZE = "16g";
  private static final long KAFKA_BATCH_MEMORY_BYTES = 256 << 20;
  // With 5 requests in flight, batches stay small and Kafka's brokers saturate at 10,000 records/s.
  // With 1, a request must have room for all records that wait. See journal/peer-comparison.md.
  private static final List<String> KAFKA_CLIENT_OPTIONS =
      List.of(
          "--kafka-property=max.in.flight.requests.per.connection=1",
          "--kafka-property=max.request.size=8388608");
  // A peer creates and syncs files at each roll, so it rolls only by size. Its readers lag by
  // several seconds at saturation.
  private static final List<String> PEER_RETENTION_OPTIONS =
      List.of(
          "--workload-set=topic.config.segment.ms=604800000",
          "--workload-set=topic.config.retention.ms=60000");

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "Systems to measure.")
  List<Contender> contenders = List.of(Contender.values());

  @Option(
      names = "--workloads",
      split = ",",
      paramLabel = "NAME",
      description = "Built-in workloads or workload files.")
  List<String> workloads = Workload.BUILT_IN_NAMES;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Runs of each system on each workload.")
  int roundCount = 3;

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "Directory of the results. Results already in it are included in the report.")
  Path outputDirectory = PeerProcesses.HOME.resolve("target/comparison");

  @Parameters(
      paramLabel = "BENCH_OPTION",
      description = "After --, options of seglog bench for every run.")
  List<String> benchOptions = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CompareCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(outputDirectory);
    boolean succeeded = true;
    for (int round = 0; round < roundCount; round++) {
      for (String workload : workloads) {
        for (Contender contender : contenders) {
          succeeded &= runBenchmark(contender, workload);
        }
      }
    }
    System.out.println(ComparisonReport.writeReport(outputDirectory));
    return succeeded ? 0 : 1;
  }

  private boolean runBenchmark(Contender contender, String workload) throws IOException {
    System.err.println("== " + contender + " on " + workload);
    // seglog bench starts one team per broker, and a peer must get the same load.
    Map<String, String> overrides =
        workload.equals("teams")
            ? Map.of("teams", String.valueOf(PeerProcesses.BROKER_COUNT))
            : Map.of();
    List<String> command = createCommand(contender, Workload.load(workload, overrides));
    Collections.addAll(command, "--workload", workload, "--keep-topics");
    overrides.forEach((key, value) -> command.add("--workload-set=" + key + "=" + value));
    command.addAll(benchOptions);
    Path resultFile = Files.createTempFile(outputDirectory, contender + ".", ".json");
    Process process =
        new ProcessBuilder(command).inheritIO().redirectOutput(resultFile.toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    return process.onExit().join().exitValue() == 0;
  }

  private static List<String> createCommand(Contender contender, Workload workload) {
    var command = new ArrayList<String>();
    if (contender == Contender.SEGLOG || contender == Contender.SEGLOG_KAFKA_CLIENT) {
      Collections.addAll(
          command,
          PeerProcesses.HOME.resolve("bin/seglog").toString(),
          "bench",
          "--json",
          "--brokers=" + PeerProcesses.BROKER_COUNT,
          "--cores-per-broker=" + PeerProcesses.CORES_PER_NODE,
          "--kafka=" + (contender == Contender.SEGLOG_KAFKA_CLIENT));
    } else {
      command.addAll(PeerProcesses.createJavaCommand(GENERATOR_HEAP_SIZE));
      Collections.addAll(
          command,
          "-Dseglog.home=" + PeerProcesses.HOME,
          "-cp",
          System.getProperty("java.class.path"),
          PeerBenchCommand.class.getName(),
          contender.toString());
      if (workload.topicConfigs().containsKey("segment.ms")) {
        command.addAll(PEER_RETENTION_OPTIONS);
      }
    }
    if (contender != Contender.SEGLOG && contender != Contender.PULSAR) {
      command.addAll(KAFKA_CLIENT_OPTIONS);
      long batchBytes =
          KAFKA_BATCH_MEMORY_BYTES
              / workload.teamCount()
              / workload.topicCount()
              / workload.rangesPerTopic();
      command.add("--kafka-property=batch.size=" + Math.clamp(batchBytes, 16 << 10, 128 << 10));
    }
    return command;
  }
}
