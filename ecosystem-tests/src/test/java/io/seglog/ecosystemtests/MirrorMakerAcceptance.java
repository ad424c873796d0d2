package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/using/migration.md, with a dedicated MirrorMaker 2 and a real Kafka as the source.
 */
class MirrorMakerAcceptance {
  private static final int PARTITION_COUNT = 3;
  private static final int RECORDS_PER_ROUND = 30_000;
  private static final Map<String, String> CLASSES_BY_SCRIPT =
      Map.of(
          "connect-mirror-maker.sh", "org.apache.kafka.connect.mirror.MirrorMaker",
          "kafka-configs.sh", "org.apache.kafka.tools.ConfigCommand",
          "kafka-get-offsets.sh", "org.apache.kafka.tools.GetOffsetShell",
          "kafka-consumer-groups.sh", "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand");

  @AutoClose private final AcceptanceCluster cluster = new AcceptanceCluster();
  @AutoClose private final ReferenceKafka kafka = new ReferenceKafka("log.retention.hours=2160");
  @AutoClose private final ExternalPrograms programs = new ExternalPrograms();

  private final Map<String, Object> sourceConfig =
      Map.of("bootstrap.servers", kafka.getKafkaBootstrap());
  private final Map<String, String> expectedAccounts = new TreeMap<>();
  private int sentCount;

  @TempDir Path directory;

  MirrorMakerAcceptance() throws IOException {}

  @Test
  void copiesRecordsConfigsAndOffsetsAcrossBrokerKill()
      throws IOException, ExecutionException, InterruptedException {
    try (Admin source = Admin.create(sourceConfig)) {
      source
          .createTopics(
              List.of(
                  new NewTopic("orders", PARTITION_COUNT, (short) 1)
                      .configs(Map.of("retention.ms", "123456789", "compression.type", "zstd")),
                  new NewTopic("payments", 1, (short) 1)
                      .configs(Map.of("max.message.bytes", "10485760")),
                  new NewTopic("accounts", 1, (short) 1)
                      .configs(
                          Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1000"))))
          .all()
          .get();
      sendRecords();
      sendTransactions();
      Programs.runProgram(createGuideCommand(0), "").requireSuccess();
      Process mirrorMaker = programs.startProgram("mirror-maker", createGuideCommand(1));
      AcceptanceCluster.waitForValue(() -> cluster.readRecords("orders").size(), sentCount);
      assertThat(describeTopic("orders"))
          .contains("retention.ms=123456789", "compression.type=zstd");
      assertThat(describeTopic("payments")).contains("retention.ms=7776000000");

      sendRecords();
      cluster.killLeader("orders", _ -> true);
      sendRecords();
      var orders = new ConfigResource(ConfigResource.Type.TOPIC, "orders");
      source
          .incrementalAlterConfigs(
              Map.of(
                  orders,
                  List.of(
                      new AlterConfigOp(
                          new ConfigEntry("retention.ms", "987654321"), AlterConfigOp.OpType.SET),
                      new AlterConfigOp(
                          new ConfigEntry("compression.type", ""), AlterConfigOp.OpType.DELETE))))
          .all()
          .get();
      TestCluster.waitUntil(
          "the config change arrives",
          () ->
              describeTopic("orders").contains("retention.ms=987654321")
                  && !describeTopic("orders").contains("zstd"));
      verifyRecords();

      long endOffset = sentCount / PARTITION_COUNT;
      source
          .alterConsumerGroupOffsets(
              "billing",
              IntStream.range(0, PARTITION_COUNT)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          index -> new TopicPartition("orders", index),
                          _ -> new OffsetAndMetadata(endOffset))))
          .all()
          .get();
      AcceptanceCluster.waitForValue(
          () ->
              Pattern.compile("orders +\\d +%d +%d +0 ".formatted(endOffset, endOffset))
                  .matcher(runGuideCommand(3))
                  .results()
                  .count(),
          (long) PARTITION_COUNT);
      mirrorMaker.descendants().forEach(ProcessHandle::destroy);
    }
    cluster.runCommand("produce orders", "after the migration\n").requireSuccess();
    assertThat(cluster.runCommand("consume orders --group billing --until-end").requireSuccess())
        .isEqualTo("after the migration\n");
  }

  private void verifyRecords() {
    AcceptanceCluster.waitForValue(() -> cluster.readRecords("orders").size(), sentCount);
    assertThat(cluster.readRecords("orders"))
        .allMatch(record ->
            record.get("value").getAsLong()
                == PARTITION_COUNT * record.get("offset").getAsLong()
                    + record.get("range").getAsInt());
    assertThat(runGuideCommand(2)).contains("orders:2:" + sentCount / PARTITION_COUNT);
    AcceptanceCluster.waitForValue(() -> cluster.readLatestValues("accounts"), expectedAccounts);
    cluster.waitForCompaction("accounts");
    AcceptanceCluster.waitForValue(
        () ->
            cluster.readRecords("payments").stream()
                .map(record -> record.get("value").getAsString())
                .toList(),
        List.of("first", "last"));
  }

  private void sendTransactions() {
    var config = new HashMap<>(sourceConfig);
    config.put("transactional.id", "payments");
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      for (String value : List.of("first", "aborted", "last")) {
        producer.beginTransaction();
        var _ = producer.send(new ProducerRecord<>("payments", value));
        producer.flush();
        if (value.equals("aborted")) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
  }

  private String describeTopic(String name) {
    return cluster.runCommand("topic describe " + name).requireSuccess();
  }

  private void sendRecords() {
    try (var producer =
        new KafkaProducer<>(sourceConfig, new StringSerializer(), new StringSerializer())) {
      for (int count = 0; count < RECORDS_PER_ROUND; count++, sentCount++) {
        String key = "account" + sentCount % 1000;
        String value = sentCount % 7 == 0 ? null : String.valueOf(sentCount);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "orders", sentCount % PARTITION_COUNT, key, String.valueOf(sentCount)));
        var _ = producer.send(new ProducerRecord<>("accounts", key, value));
        expectedAccounts.compute(key, (_, _) -> value);
      }
    }
  }

  private String runGuideCommand(int blockIndex) {
    return Programs.runProgram(createGuideCommand(blockIndex), "").output();
  }

  /** Kafka's jars come without its scripts, so shell functions stand in for them. */
  private ProcessBuilder createGuideCommand(int blockIndex) {
    var script = new StringBuilder();
    CLASSES_BY_SCRIPT.forEach((name, mainClass) ->
        script.append("%s() { \"${java[@]}\" %s \"$@\"; }\n".formatted(name, mainClass)));
    try {
      String guide = Files.readString(Programs.HOME.resolve("docs/using/migration.md"));
      script.append(
          Pattern.compile("(?s)```sh\n(.*?)```")
              .matcher(guide)
              .results()
              .toList()
              .get(blockIndex)
              .group(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var command = new ArrayList<>(List.of("bash", "-c", "java=(\"$@\")\n" + script, "guide"));
    command.addAll(ExternalPrograms.createJavaCommand());
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "KAFKA",
                kafka.getKafkaBootstrap(),
                "SEGLOG",
                cluster.getKafkaBootstrap(),
                "SEGLOG_BOOTSTRAP",
                cluster.readState().getBroker(0).address(),
                "PATH",
                Programs.HOME.resolve("bin") + ":" + System.getenv("PATH")));
    return builder;
  }
}
