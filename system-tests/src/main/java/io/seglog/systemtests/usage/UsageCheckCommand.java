package io.seglog.systemtests.usage;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.seglog.cli.CommandRunner;
import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.Ports;
import io.seglog.cli.output.Json;
import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dev/check-usage}. */
@Command(
    name = "check-usage",
    mixinStandardHelpOptions = true,
    description =
        "Compares `seglog usage` with a skewed load on a local cluster, then fills and frees a"
            + " storage quota beside that load.")
public final class UsageCheckCommand implements Callable<Integer> {
  private static final int TEAM_COUNT = 100;
  private static final int ROW_COUNT = 10;
  private static final int QUERY_COUNT = 5;
  private static final int WIDE_RANGE_COUNT = 12;
  private static final int WINDOW_SIZE = 1000;
  private static final double MAX_ERROR = 0.1;
  private static final long MAX_QUERY_MILLIS = 2000;
  private static final long QUOTA_BYTES = 200_000_000;
  private static final int QUOTA_RECORDS_PER_SECOND = 10_000;
  private static final String QUOTA_TOPIC = "limited.events";

  private final Terminal terminal = Terminal.createStandard();
  private boolean passed = true;

  @Option(names = "--brokers", defaultValue = "6", description = "Default: ${DEFAULT-VALUE}")
  int brokerCount;

  @Option(names = "--topics", defaultValue = "100000", description = "Default: ${DEFAULT-VALUE}")
  int topicCount;

  @Option(
      names = "--rate",
      defaultValue = "5000",
      description = "Records of 2,000 bytes per second. Default: ${DEFAULT-VALUE}")
  int recordsPerSecond;

  public static void main(String[] arguments) {
    var command = new UsageCheckCommand();
    System.exit(
        CommandRunner.executeCommand(new CommandLine(command), command.terminal, arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    List<String> topics =
        IntStream.range(0, topicCount)
            .mapToObj(index -> "team%d.topic%d".formatted(index % TEAM_COUNT, index))
            .toList();
    try (var cluster =
        new TestCluster(
            brokerCount, ClusterOptions.createDefault(Ports.findFreeBasePort(brokerCount)))) {
      cluster.startCluster();
      runInWindows(index ->
          cluster
              .getAdmin()
              .createTopic(
                  topics.get(index),
                  index % WINDOW_SIZE < ROW_COUNT ? WIDE_RANGE_COUNT : 1,
                  Map.of("segment.bytes", "1048576")));
      try (var load = new TopicLoad(cluster.getClient(), topics)) {
        runInWindows(load::appendRecord);
        terminal.printMessage(
            "Every topic has a record. Console: http://"
                + cluster.readState().getBroker(0).httpAddress());
        load.selectZipfTopics(0);
        load.startAppends(recordsPerSecond);
        Thread.sleep(Duration.ofSeconds(60));
        // Other topics become the busiest, so that the two rankings differ.
        load.selectZipfTopics(topicCount / 2);
        Thread.sleep(Duration.ofSeconds(11));
        for (int count = 0; count < QUERY_COUNT; count++) {
          checkRankings(cluster, load, topics.subList(topicCount / 2, topicCount / 2 + ROW_COUNT));
        }
        checkQuota(cluster);
        reportCheck(
            load.getFailureCounts().isEmpty(),
            "failures of the other teams: " + load.getFailureCounts());
      }
      cluster.requireNoUnexpectedExit();
    }
    return passed ? 0 : 1;
  }

  private void runInWindows(IntFunction<CompletableFuture<?>> operation) {
    for (int start = 0; start < topicCount; start += WINDOW_SIZE) {
      IntStream.range(start, Math.min(topicCount, start + WINDOW_SIZE))
          .mapToObj(operation)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void checkRankings(TestCluster cluster, TopicLoad load, List<String> busiestTopics) {
    var command =
        new ProcessBuilder(
            Programs.HOME.resolve("bin/seglog").toString(),
            "usage",
            "--json",
            "--dir",
            cluster.getDirectory().toString());
    command.environment().put("SEGLOG_SKIP_BUILD", "1");
    long startNanos = System.nanoTime();
    String output = Programs.runProgram(command, "").requireSuccess();
    long elapsedMillis = getElapsedMillis(startNanos);
    Map<String, Long> writtenBytes = load.getWrittenBytes();
    JsonObject report = Json.GSON.fromJson(output, JsonObject.class);
    Map<String, Long> largest = readRanking(report, "largest", "stored_bytes");
    double sizeError =
        largest.entrySet().stream()
            .mapToDouble(
                row -> computeError(row.getValue(), writtenBytes.getOrDefault(row.getKey(), 0L)))
            .max()
            .orElseThrow();
    double totalError =
        computeError(
            report.getAsJsonObject("total").get("stored_bytes").getAsLong(),
            writtenBytes.values().stream().mapToLong(Long::longValue).sum());
    // Neighbors in a ranking can change order while the command runs.
    long omittedBytes =
        writtenBytes.entrySet().stream()
            .filter(row -> !largest.containsKey(row.getKey()))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElseThrow();
    boolean namesLargest =
        largest.size() == ROW_COUNT
            && (double) omittedBytes
                <= (1 + MAX_ERROR) * (double) Collections.min(largest.values());
    long busiestCount =
        readRanking(report, "most_appended", "append_bytes_per_second").keySet().stream()
            .filter(busiestTopics::contains)
            .count();
    reportCheck(
        elapsedMillis <= MAX_QUERY_MILLIS
            && Math.max(sizeError, totalError) <= MAX_ERROR
            && namesLargest
            && busiestCount >= ROW_COUNT - 1,
        "usage took %d ms; largest named: %s; busiest named: %d; worst size error %.1f%%; total error %.1f%%; approximate: %s"
            .formatted(
                elapsedMillis,
                namesLargest,
                busiestCount,
                100 * sizeError,
                100 * totalError,
                report.get("approximate")));
  }

  private void checkQuota(TestCluster cluster) throws InterruptedException {
    cluster.getAdmin().createTopic(QUOTA_TOPIC, WIDE_RANGE_COUNT, Map.of()).join();
    cluster.getAdmin().setStorageQuota("limited.", QUOTA_BYTES).join();
    // This quota covers all other topics, so each check counts them too.
    cluster.getAdmin().setStorageQuota("team", 1L << 50).join();
    for (String method : List.of("trim", "retention", "delete")) {
      try (var load = new TopicLoad(cluster.getClient(), List.of(QUOTA_TOPIC))) {
        load.startAppends(QUOTA_RECORDS_PER_SECOND);
        TestCluster.waitUntil("an append is refused", () -> !load.getFailureCounts().isEmpty());
        Thread.sleep(Duration.ofSeconds(3));
        long startNanos = System.nanoTime();
        boolean refused = !load.appendRecord(0).join();
        long refusalMillis = getElapsedMillis(startNanos);
        long storedBytes =
            cluster.getAdmin().getUsage("limited.", 1).join().getTotal().getStoredBytes();
        reportCheck(
            refused
                && load.getFailureCounts()
                    .keySet()
                    .equals(Set.of(ErrorCode.STORAGE_QUOTA_EXCEEDED)),
            "refused in %d ms, %d MB above the quota at 20 MB/s: %s"
                .formatted(
                    refusalMillis,
                    (storedBytes - QUOTA_BYTES) / 1_000_000,
                    load.getFailureCounts()));
      }
      long startNanos = System.nanoTime();
      freeSpace(cluster.getAdmin(), method);
      try (var probe = new TopicLoad(cluster.getClient(), List.of(QUOTA_TOPIC))) {
        TestCluster.waitUntil("an append succeeds", () -> probe.appendRecord(0).join());
      }
      terminal.printLine(
          "     appends succeed %d ms after %s".formatted(getElapsedMillis(startNanos), method));
      cluster.getAdmin().alterTopic(QUOTA_TOPIC, 0, Map.of(), Set.of("retention.ms")).join();
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private static void freeSpace(Admin admin, String method) {
    switch (method) {
      case "trim" -> {
        for (int index = 0; index < WIDE_RANGE_COUNT; index++) {
          var range = new TopicRange(QUOTA_TOPIC, index);
          admin
              .trimRange(
                  range, admin.findOffset(range, ClientMethods.LATEST_TIMESTAMP).join().getOffset())
              .join();
        }
      }
      case "retention" ->
          admin.alterTopic(QUOTA_TOPIC, 0, Map.of("retention.ms", "1000"), Set.of()).join();
      default -> {
        admin.deleteTopic(QUOTA_TOPIC).join();
        admin.createTopic(QUOTA_TOPIC, 1, Map.of()).join();
      }
    }
  }

  private static Map<String, Long> readRanking(JsonObject report, String ranking, String figure) {
    return report.getAsJsonArray(ranking).asList().stream()
        .map(JsonElement::getAsJsonObject)
        .collect(
            Collectors.toMap(
                row -> row.get("name").getAsString(), row -> row.get(figure).getAsLong()));
  }

  private static double computeError(long reportedBytes, long writtenBytes) {
    return Math.abs((double) reportedBytes / (double) writtenBytes - 1);
  }

  private static long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void reportCheck(boolean success, String description) {
    passed &= success;
    terminal.printLine((success ? "PASS " : "FAIL ") + description);
  }
}
