package io.seglog.systemtests.kafka;

import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Creates Kafka's Java clients for a cluster, with default settings unless a test overrides one.
 */
public record JavaClients(TestCluster cluster) {
  /** Returns the value of {@code future}, or throws its {@link KafkaException}. */
  static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException | InterruptedException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new IllegalStateException(e);
    }
  }

  static List<String> pollValues(KafkaConsumer<String, String> consumer, int minCount) {
    var values = new ArrayList<String>();
    TestCluster.waitUntil(
        minCount + " records arrive",
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          return values.size() >= minCount;
        });
    return values;
  }

  Admin createAdmin() {
    return Admin.create(createConfig(Map.of()));
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    return new KafkaProducer<>(
        createConfig(overrides), new StringSerializer(), new StringSerializer());
  }

  /** Returns a consumer at offset 0 of partition 0. */
  KafkaConsumer<String, String> createConsumer(String topicName, String offsetResetPolicy) {
    var consumer = createConsumer(Map.of("auto.offset.reset", offsetResetPolicy));
    var partition = new TopicPartition(topicName, 0);
    consumer.assign(List.of(partition));
    consumer.seek(partition, 0);
    return consumer;
  }

  /** Returns a consumer that starts at the earliest offset, and does not commit by itself. */
  public KafkaConsumer<String, String> createGroupConsumer(String group, String protocol) {
    return createConsumer(
        Map.of(
            "group.id",
            group,
            "group.protocol",
            protocol,
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest"));
  }

  KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    return new KafkaConsumer<>(
        createConfig(overrides), new StringDeserializer(), new StringDeserializer());
  }

  private Map<String, Object> createConfig(Map<String, Object> overrides) {
    var config = new HashMap<>(overrides);
    config.putIfAbsent("bootstrap.servers", cluster.readState().kafkaBootstrap());
    return config;
  }
}
