package io.seglog.systemtests.kafka;

import static io.seglog.systemtests.kafka.JavaClients.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Transactions of Java (version 2), librdkafka and KafkaJS (version 1), and their administration.
 */
class TransactionClientsTest {
  private static final List<String> VALUES = List.of("a", "b", "c", "d", "e", "f");

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

  private final JavaClients clients = new JavaClients(CLUSTER);

  @ParameterizedTest
  @ValueSource(strings = {"librdkafka_transactions.py", "kafkajs_transactions.cjs"})
  void copiesEachRecordOnceAcrossRestartOfClient(String script) {
    String input = createTopic(1);
    String output = createTopic(1);
    try (var producer = clients.createProducer(Map.of("transactional.id", input))) {
      producer.initTransactions();
      for (String value : VALUES) {
        producer.beginTransaction();
        awaitResult(producer.send(new ProducerRecord<>(input, "aborted")));
        producer.abortTransaction();
        producer.beginTransaction();
        awaitResult(producer.send(new ProducerRecord<>(input, value)));
        producer.commitTransaction();
      }
    }

    for (int run = 0; run < 2; run++) {
      ClientScripts.startScript(
              script, "", List.of(CLUSTER.readState().kafkaBootstrap(), input, output, "3"))
          .join();
    }

    assertThat(readCommittedValues(output, VALUES.size())).isEqualTo(VALUES);
  }

  @Test
  void refusesOffsetsOfMemberThatHasLeftItsGroup() {
    String topic = createTopic(1);
    var partition = new TopicPartition(topic, 0);
    try (var producer = clients.createProducer(Map.of("transactional.id", topic));
        var consumer = clients.createGroupConsumer(topic, "consumer")) {
      producer.initTransactions();
      producer.beginTransaction();
      awaitResult(producer.send(new ProducerRecord<>(topic, "a")));
      consumer.subscribe(List.of(topic));
      JavaClients.pollValues(consumer, 1);
      ConsumerGroupMetadata member = consumer.groupMetadata();
      producer.sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(1)), member);
      producer.commitTransaction();
      consumer.unsubscribe();

      producer.beginTransaction();
      assertThatThrownBy(() ->
              producer.sendOffsetsToTransaction(
                  Map.of(partition, new OffsetAndMetadata(2)), member))
          .isInstanceOf(CommitFailedException.class);
      producer.abortTransaction();
      assertThat(consumer.committed(Set.of(partition)).values())
          .extracting(OffsetAndMetadata::offset)
          .containsExactly(1L);
    }
  }

  @Test
  void listsDescribesAndAbortsOpenTransaction() {
    String topic = createTopic(6);
    try (var producer = clients.createProducer(Map.of("transactional.id", topic));
        Admin admin = clients.createAdmin()) {
      producer.initTransactions();
      producer.beginTransaction();
      IntStream.range(0, 6)
          .forEach(index ->
              awaitResult(producer.send(new ProducerRecord<>(topic, index, null, "open"))));

      TransactionDescription description =
          awaitResult(admin.describeTransactions(List.of(topic)).description(topic));
      assertThat(description.state()).isEqualTo(TransactionState.ONGOING);
      assertThat(description.topicPartitions()).hasSize(6);
      assertThat(awaitResult(admin.listTransactions().all()))
          .containsOnlyOnce(
              new TransactionListing(topic, description.producerId(), TransactionState.ONGOING));
      var partition = new TopicPartition(topic, 0);
      assertThat(
              awaitResult(admin.describeProducers(List.of(partition)).partitionResult(partition))
                  .activeProducers())
          .singleElement()
          .satisfies(state -> assertThat(state.currentTransactionStartOffset()).hasValue(0));
      assertThat(CLUSTER.runCommand("transaction list --topic " + topic).requireSuccess().lines())
          .hasSize(7);
      assertThat(CLUSTER.runCommand("transaction describe " + topic).requireSuccess())
          .contains("Ongoing");

      CLUSTER.runCommand("transaction abort " + topic).requireSuccess();

      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
      TestCluster.waitUntil(
          "no range has the transaction",
          () -> CLUSTER.runCommand("transaction list --topic " + topic).requireSuccess().isEmpty());
      CLUSTER.runCommand("transaction describe absent").requireFailure(1, "does not exist");
    }
  }

  private List<String> readCommittedValues(String topic, int count) {
    try (var consumer =
        clients.createConsumer(
            Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      return JavaClients.pollValues(consumer, count);
    }
  }

  private static String createTopic(int rangeCount) {
    return WireTopic.createTopic(CLUSTER, rangeCount, Map.of()).name();
  }
}
