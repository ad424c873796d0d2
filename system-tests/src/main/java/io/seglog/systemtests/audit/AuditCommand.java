package io.seglog.systemtests.audit;

import io.seglog.cli.command.Converters;
import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.record.Compression;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.fault.FaultCluster;
import io.seglog.systemtests.fault.FaultOptions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code dev/audit-promises}: runs the workloads and faults, and prints the findings. */
@Command(
    name = "audit-promises",
    description = "Checks the documented promises on a local cluster under load and faults.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class AuditCommand implements Callable<Integer> {
  private static final int BROKER_COUNT = 9;
  private static final Map<String, String> TOPIC_CONFIG = Map.of("segment.bytes", "1000000");

  @Option(names = "--seed", description = "Selects the order, targets and durations of the faults.")
  long seed = 1;

  @Option(
      names = "--rate",
      converter = Converters.Count.class,
      description = "Upper limit of records sent per second.")
  int recordsPerSecond = 30_000;

  @Mixin FaultOptions faults = new FaultOptions();

  @Option(names = "--compression", description = "Codec of all producers.")
  Compression compression = Compression.NONE;

  @Option(
      names = "--idle",
      description = "Suspends the clients before each fault, so that it hits idle connections.")
  boolean idleBeforeFaults;

  private final Recorder recorder = new Recorder();

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
    System.exit(
        new CommandLine(new AuditCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      faults.validateOptions();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(new CommandLine(this), e.getMessage(), e);
    }
    try (FaultCluster cluster = faults.createCluster(BROKER_COUNT)) {
      cluster.addRelays(BROKER_COUNT);
      cluster.startCluster();
      try {
        recordRun(cluster);
      } catch (AssertionError | RuntimeException e) {
        // Without the final logs, the checker would report every record as lost.
        cluster.retainLogs();
        throw e;
      }
      cluster.killBrokers(cluster.getBrokerIds());
      cluster
          .findContainedException()
          .ifPresent(
              description -> recorder.addEvent(new Event.UnexpectedFailure("broker", description)));
      List<Event> events = recorder.listEvents();
      countEvents(events).forEach((name, count) -> System.out.printf("%,12d %s%n", count, name));
      Findings findings = PromiseChecker.checkEvents(events);
      System.out.print(findings.formatReport());
      System.out.println("seed=" + seed + ": violated rules: " + findings.getViolatedRules());
      if (findings.getViolatedRules().isEmpty()) {
        return 0;
      }
      cluster.retainLogs();
      return 1;
    }
  }

  private void recordRun(FaultCluster cluster) throws IOException, InterruptedException {
    LogWorkload.TOPICS.forEach(topic ->
        cluster.getAdmin().createTopic(topic, LogWorkload.RANGES_PER_TOPIC, TOPIC_CONFIG).join());
    var logs = new LogWorkload(recorder);
    var topics = new TopicWorkload(recorder);
    var compactions = new CompactionWorkload(recorder, cluster.getAdmin());
    var trims = new TrimWorkload(recorder, cluster.getAdmin());
    try (var nativeDriver = AuditDrivers.createNativeDriver(cluster.createClientConfig());
        var kafkaDriver = AuditDrivers.createKafkaDriver(cluster.getKafkaEndpoint());
        var readers = new ClientThreads(recorder)) {
      try (var writers = new ClientThreads(recorder)) {
        for (Driver driver : List.of(nativeDriver, kafkaDriver)) {
          logs.startWriters(writers, driver, compression, Math.ceilDiv(recordsPerSecond, 2));
          logs.startReaders(readers, driver);
          topics.startAdmins(writers, driver);
          compactions.startClients(writers, driver, compression);
          trims.startWriters(writers, driver, compression);
        }
        trims.startReaders(readers, nativeDriver, kafkaDriver);
        trims.startQuotaChanges(writers);
        topics.startWriter(
            writers,
            cluster
                .getClient()
                .createProducer(
                    ProducerConfig.DEFAULT.withDeliveryTimeout(AuditDrivers.REQUEST_TIMEOUT)));
        new FaultSchedule(cluster, recorder, seed)
            .runFaults(faults, idleBeforeFaults ? List.of(writers, readers) : List.of());
      }
      var endOffsets = new HashMap<TopicRange, Long>();
      LogWorkload.RANGES.forEach(range ->
          endOffsets.put(
              range,
              cluster
                  .getAdmin()
                  .findOffset(range, ClientMethods.LATEST_TIMESTAMP)
                  .join()
                  .getOffset()));
      logs.awaitGroups(endOffsets);
      trims.awaitReaders();
      compactions.scanAllRecords(nativeDriver);
      compactions.scanAllRecords(kafkaDriver);
      logs.readAllRecords("kafka-final-reader", kafkaDriver, endOffsets);
      logs.readAllRecords(PromiseChecker.FINAL_READER, nativeDriver, endOffsets);
    }
  }

  private static Map<String, Long> countEvents(List<Event> events) {
    var counts = new TreeMap<String, Long>();
    for (Event event : events) {
      String name =
          switch (event) {
            case Event.Append append -> "Append " + append.client() + " " + append.outcome();
            case Event.Commit commit -> "Commit " + commit.client() + " " + commit.outcome();
            case Event.TopicOperation operation -> "Topic " + operation.result();
            case Event.Trim trim -> "Trim " + trim.outcome();
            case Event.Read _ -> "Records read";
            default -> event.getClass().getSimpleName();
          };
      counts.merge(
          name, event instanceof Event.Read read ? (long) read.offsets().length : 1L, Long::sum);
    }
    return counts;
  }
}
