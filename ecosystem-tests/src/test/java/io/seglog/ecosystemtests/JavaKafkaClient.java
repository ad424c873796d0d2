package io.seglog.ecosystemtests;

import static io.seglog.ecosystemtests.KafkaProtocolCluster.awaitResult;

import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Prepares and inspects topics through Kafka's Java clients. */
record JavaKafkaClient(String bootstrap, Admin admin) implements AutoCloseable {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  JavaKafkaClient(String bootstrap) {
    this(bootstrap, Admin.create(Map.of("bootstrap.servers", bootstrap)));
  }

  void createTopic(String topic, int partitionCount) {
    awaitResult(admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all());
    // Kafka's brokers learn of a topic after its creation is acknowledged.
    TestCluster.waitUntil("topic=" + topic + " exists", () -> findTopic(topic).isPresent());
  }

  void recreateTopic(String topic) {
    awaitResult(admin.deleteTopics(List.of(topic)).all());
    createTopic(topic, 1);
  }

  Optional<TopicDescription> findTopic(String topic) {
    try {
      return Optional.of(
          awaitResult(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic));
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  int getLeaderId(TopicPartition partition) {
    Node leader =
        findTopic(partition.topic()).orElseThrow().partitions().get(partition.partition()).leader();
    return leader == null ? -1 : leader.id();
  }

  long getCommittedOffset(String group, TopicPartition partition) {
    return awaitResult(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .get(partition)
        .offset();
  }

  void sendRecords(TopicPartition partition, int recordCount) {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int index = 0; index < recordCount; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(partition.topic(), partition.partition(), null, "record"));
      }
    }
  }

  /** Returns the values of all partitions. */
  List<String> readValues(String topic) {
    try (KafkaConsumer<String, String> consumer =
        createConsumer(Map.of("auto.offset.reset", "earliest"))) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      long recordCount =
          consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
      var values = new ArrayList<String>();
      TestCluster.waitUntil(
          recordCount + " records are read",
          () -> {
            consumer.poll(POLL_TIMEOUT).forEach(record -> values.add(record.value()));
            return values.size() >= recordCount;
          });
      return values;
    }
  }

  KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    var config =
        new HashMap<String, Object>(
            Map.of("bootstrap.servers", bootstrap, "enable.auto.commit", false));
    config.putAll(overrides);
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
