package io.seglog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction and timestamp rules, as Kafka clients see them. */
class RecordRulesTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, Map.of("compaction.producer.delay", "0s"));

  private final String bootstrap = CLUSTER.readState().kafkaBootstrap();

  @AutoClose
  private final KafkaProducer<String, String> producer =
      new KafkaProducer<>(
          Map.of("bootstrap.servers", bootstrap), new StringSerializer(), new StringSerializer());

  @Test
  void servesCompactedOffsetsToEveryClient() throws ExecutionException, InterruptedException {
    createTopic(
        "changes",
        Map.of(
            "cleanup.policy",
            "compact",
            "max.compaction.lag.ms",
            "200",
            "delete.retention.ms",
            "0"));
    for (String record : List.of("a=1", "b=1", "c=1", "a=2", "c", "d=1", "d=2")) {
      producer
          .send(
              new ProducerRecord<>(
                  "changes",
                  record.substring(0, 1),
                  record.length() == 1 ? null : record.substring(2)))
          .get();
    }
    assertThatThrownBy(producer.send(new ProducerRecord<>("changes", "no key"))::get)
        .hasCauseInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("has no key");

    String expected = "1:b=1\n3:a=2\n6:d=2\n";
    var kcat =
        new ProcessBuilder(
            "kcat", "-C", "-e", "-q", "-b", bootstrap, "-t", "changes", "-f", "%o:%k=%s\n");
    TestCluster.waitUntil(
        "librdkafka reads only the latest values",
        () -> Programs.runProgram(kcat, "").requireSuccess().equals(expected));
    assertThat(readRecords("changes", 2, 2))
        .extracting(ConsumerRecord::offset)
        .containsExactly(3L, 6L);
    assertThat(CLUSTER.runCommand("consume changes --from-offset 2 --until-end").requireSuccess())
        .isEqualTo("2\n2\n");
    assertThat(CLUSTER.runCommand("topic describe changes").requireSuccess())
        .contains("cleanup.policy=compact", "COMPACTED");
  }

  @Test
  void deletesRecordsOnlyIfCleanupPolicyIncludesDelete()
      throws ExecutionException, InterruptedException {
    createTopic("accounts", Map.of("cleanup.policy", "compact"));
    producer.send(new ProducerRecord<>("accounts", "a", "1")).get();
    var deletion = Map.of(new TopicPartition("accounts", 0), RecordsToDelete.beforeOffset(-1));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      assertThatThrownBy(admin.deleteRecords(deletion).all()::get)
          .hasCauseInstanceOf(PolicyViolationException.class);
      assertThat(readRecords("accounts", 0, 1)).hasSize(1);

      CLUSTER
          .runCommand("topic alter accounts --config cleanup.policy=compact,delete")
          .requireSuccess();
      admin.deleteRecords(deletion).all().get();
    }
    assertThat(CLUSTER.runCommand("consume accounts --from-beginning --until-end").requireSuccess())
        .isEmpty();
  }

  @Test
  void describesRetentionThatCompactedTopicStoresWithoutApplyingIt() {
    createTopic("short", Map.of("cleanup.policy", "compact", "retention.bytes", "1000"));

    assertThat(CLUSTER.runCommand("topic describe short").requireSuccess())
        .contains("retention.ms=604800000 retention.bytes=1000 ");
  }

  /** The gap ends its segment, so a fetch from its start finds no record there. */
  @ParameterizedTest
  @ValueSource(strings = {"kafkajs_client.cjs", "kafka_python_client.py"})
  void letsClientSkipLongGap(String script) {
    CLUSTER
        .getAdmin()
        .createTopic(
            script,
            4,
            Map.of(
                "cleanup.policy",
                "compact",
                "segment.bytes",
                "1000",
                "max.compaction.lag.ms",
                "200"))
        .join();
    String firstValue = "x".repeat(600);
    for (int partition = 0; partition < 4; partition++) {
      var _ = producer.send(new ProducerRecord<>(script, partition, "kept", firstValue));
      for (int count = 0; count < 5000; count++) {
        var _ = producer.send(new ProducerRecord<>(script, partition, "replaced", ""));
      }
      var _ = producer.send(new ProducerRecord<>(script, partition, "replaced", "last"));
    }
    producer.flush();
    TestCluster.waitUntil(
        "the topic is compacted",
        () ->
            CLUSTER
                    .runCommand("consume " + script + " --from-beginning --until-end")
                    .output()
                    .lines()
                    .count()
                == 8);

    assertThat(
            ClientScripts.startScript(script, "", List.of(bootstrap, script, "consume", "last"))
                .join())
        .hasLineCount(8)
        .contains("3 0 " + firstValue, "3 5001 last");
  }

  @Test
  void replacesTimestampByAppendTime() throws ExecutionException, InterruptedException {
    createTopic(
        "stamped",
        Map.of("message.timestamp.type", "LogAppendTime", "message.timestamp.before.max.ms", "0"));
    long startMillis = System.currentTimeMillis();
    long appendMillis =
        producer.send(new ProducerRecord<>("stamped", 0, 1L, "key", "value")).get().timestamp();

    assertThat(appendMillis).isBetween(startMillis, System.currentTimeMillis());
    assertThat(readRecords("stamped", 0, 1).getFirst())
        .extracting(ConsumerRecord::timestamp, ConsumerRecord::timestampType)
        .containsExactly(appendMillis, TimestampType.LOG_APPEND_TIME);
    assertThat(
            CLUSTER
                .runCommand("consume stamped --until-end --from-time " + appendMillis)
                .requireSuccess())
        .isEqualTo("value\n");
  }

  @Test
  void refusesTimestampsOutsideTheLimits() throws ExecutionException, InterruptedException {
    createTopic(
        "bounded",
        Map.of(
            "message.timestamp.difference.max.ms",
            "600000",
            "message.timestamp.after.max.ms",
            "1200000"));
    for (int minutes : new int[] {-11, 21}) {
      assertThatThrownBy(sendAfterMinutes(minutes)::get)
          .hasMessageContaining("message.timestamp.after.max.ms");
    }
    assertThat(sendAfterMinutes(19).get().offset()).isZero();
    assertThat(sendAfterMinutes(-5).get().offset()).isOne();
  }

  private Future<RecordMetadata> sendAfterMinutes(int minutes) {
    return producer.send(
        new ProducerRecord<>(
            "bounded",
            0,
            System.currentTimeMillis() + TimeUnit.MINUTES.toMillis(minutes),
            "key",
            "value"));
  }

  private static void createTopic(String name, Map<String, String> config) {
    CLUSTER.getAdmin().createTopic(name, 1, config).join();
  }

  private List<ConsumerRecord<String, String>> readRecords(
      String topic, long offset, int recordCount) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", bootstrap),
            new StringDeserializer(),
            new StringDeserializer())) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      var records = new ArrayList<ConsumerRecord<String, String>>();
      TestCluster.waitUntil(
          "the consumer has recordCount=" + recordCount,
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            return records.size() >= recordCount;
          });
      return records;
    }
  }
}
