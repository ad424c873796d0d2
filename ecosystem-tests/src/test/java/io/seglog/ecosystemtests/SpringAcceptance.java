package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spring's listener container, whose KafkaTransactionManager commits records with offsets. */
class SpringAcceptance {
  private static final int VALUES_PER_ROUND = 1000;

  @AutoClose private final AcceptanceCluster cluster = new AcceptanceCluster();
  @AutoClose private final ExternalPrograms programs = new ExternalPrograms();

  private int valueCount;

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void copiesEachRecordOnceAcrossRollbacksRebalancesAndKills(String groupProtocol)
      throws IOException {
    for (String topic : List.of("input", "output")) {
      cluster.getAdmin().createTopic(topic, 4, Map.of()).join();
    }
    Process firstJob = startJob(groupProtocol, "first");
    sendValuesAndAwaitFirstCopy();
    startJob(groupProtocol, "second");
    sendValuesAndAwaitFirstCopy();
    cluster.killBrokers(
        List.of(
            cluster.getClient().getGroupAdmin().describeGroup("copier").join().getCoordinatorId()));
    sendValuesAndAwaitFirstCopy();
    firstJob.destroyForcibly().onExit().join();
    sendValuesAndAwaitFirstCopy();

    AcceptanceCluster.waitForValue(
        this::readOutput, IntStream.range(0, valueCount).boxed().toList());
    assertThat(ExternalPrograms.getLogFile("spring-" + groupProtocol + "-second"))
        .content()
        .contains("planned rollback");
  }

  private Process startJob(String groupProtocol, String name) throws IOException {
    return programs.startJava(
        "spring-" + groupProtocol + "-" + name,
        ExternalPrograms.DIRECTORY.resolve("SpringCopyJob.java"),
        cluster.getKafkaBootstrap(),
        groupProtocol,
        name + "-");
  }

  private void sendValuesAndAwaitFirstCopy() {
    int firstValue = valueCount;
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getKafkaBootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      while (valueCount < firstValue + VALUES_PER_ROUND) {
        String value = String.valueOf(valueCount++);
        var _ = producer.send(new ProducerRecord<>("input", value, value));
      }
    }
    TestCluster.waitUntil(
        "a value from firstValue=" + firstValue + " on is copied",
        () -> readOutput().stream().anyMatch(value -> value >= firstValue));
  }

  private List<Integer> readOutput() {
    return cluster.readRecords("output").stream()
        .map(record -> record.get("value").getAsInt())
        .sorted()
        .toList();
  }
}
