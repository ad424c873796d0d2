package io.seglog.loadgen.driver;

import io.seglog.loadgen.workload.Workload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** Drives any server of the Kafka protocol through Kafka's Java client. */
public final class KafkaDriver implements Driver {
  private static final short REPLICATION_FACTOR = 3;
  private static final long DEFAULT_BATCH_BYTES = 16 << 10;
  private static final long MIN_BUFFER_BYTES = 32 << 20;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final Map<String, Object> commonConfig;
  private final Admin admin;

  /** {@code overrides} are client properties that take precedence in every client. */
  public KafkaDriver(String bootstrapServers, Map<String, String> overrides) {
    commonConfig =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "send.buffer.bytes",
                -1,
                "receive.buffer.bytes",
                -1,
                "metric.reporters",
                "",
                "enable.metrics.push",
                false));
    commonConfig.putAll(overrides);
    admin = Admin.create(commonConfig);
  }

  @Override
  public CompletableFuture<?> createTopic(
      String topicName, int rangeCount, Map<String, String> configs) {
    var topic = new NewTopic(topicName, rangeCount, REPLICATION_FACTOR).configs(configs);
    return admin.createTopics(List.of(topic)).all().toCompletionStage().toCompletableFuture();
  }

  @Override
  public CompletableFuture<?> deleteTopic(String topicName) {
    return admin.deleteTopics(List.of(topicName)).all().toCompletionStage().toCompletableFuture();
  }

  @Override
  public Sender openProducer(Workload workload) {
    long batchBytes =
        Long.parseLong(commonConfig.getOrDefault("batch.size", DEFAULT_BATCH_BYTES).toString());
    // The client reserves a whole batch for the waiting records of a partition, and one for those
    // in flight.
    long bufferBytes =
        MIN_BUFFER_BYTES + 2 * batchBytes * workload.topicCount() * workload.rangesPerTopic();
    Map<String, Object> config =
        createConfig(
            Map.of(
                "linger.ms",
                TimeUnit.NANOSECONDS.toMillis(workload.lingerNanos()),
                "buffer.memory",
                bufferBytes,
                "compression.type",
                workload.compression().name().toLowerCase(Locale.ROOT)));
    var producer = new KafkaProducer<>(config, new LongSerializer(), new ByteArraySerializer());
    return new Sender() {
      @Override
      public void sendRecord(
          String topicName, int rangeIndex, long key, byte[] value, SendListener listener) {
        var _ =
            producer.send(
                new ProducerRecord<>(topicName, rangeIndex, key, value),
                (metadata, error) -> {
                  if (error == null) {
                    listener.onAcknowledged(metadata.offset());
                  } else {
                    listener.onFailed(error.toString(), /* outcomeUnknown= */ true);
                  }
                });
      }

      @Override
      public void prepareTopics(List<String> topicNames) {
        // Concurrent waits share Metadata requests.
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
          topicNames.forEach(
              topicName -> executor.execute(() -> producer.partitionsFor(topicName)));
        }
      }

      @Override
      public void close() {
        producer.close();
      }
    };
  }

  @Override
  public Receiver openConsumer(List<? extends RangeListener> listeners) {
    var consumer =
        new KafkaConsumer<>(
            createConfig(Map.of("auto.offset.reset", "none", "max.poll.records", 10_000)),
            new LongDeserializer(),
            new ByteBufferDeserializer());
    CompletableFuture<Void> polling =
        CompletableFuture.runAsync(
            () -> pollRecords(consumer, listeners),
            Thread.ofPlatform().daemon().name("loadgen-consumer")::start);
    return () -> {
      consumer.wakeup();
      polling.join();
    };
  }

  @Override
  public void close() {
    admin.close();
  }

  private Map<String, Object> createConfig(Map<String, Object> clientConfig) {
    var config = new HashMap<>(clientConfig);
    config.putAll(commonConfig);
    return config;
  }

  private static void pollRecords(
      KafkaConsumer<Long, ByteBuffer> consumer, List<? extends RangeListener> listeners) {
    var listenersByPartition = new HashMap<TopicPartition, RangeListener>();
    listeners.forEach(listener ->
        listenersByPartition.put(
            new TopicPartition(listener.getRange().topicName(), listener.getRange().rangeIndex()),
            listener));
    try {
      consumer.assign(listenersByPartition.keySet());
      listenersByPartition.keySet().forEach(partition -> consumer.seek(partition, 0));
      while (true) {
        ConsumerRecords<Long, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
        for (TopicPartition partition : records.partitions()) {
          RangeListener listener = Objects.requireNonNull(listenersByPartition.get(partition));
          for (ConsumerRecord<Long, ByteBuffer> record : records.records(partition)) {
            listener.onRecord(record.offset(), record.key(), record.value());
          }
        }
      }
    } catch (WakeupException e) {
      // The receiver is closing.
    } catch (KafkaException e) {
      listeners.getFirst().onFailed(e.toString());
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
