package io.seglog.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seglog.client.SeglogClient;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A producer and a group member with default settings. The arguments are the library, the bootstrap
 * addresses, the topic and its range count; {@link ClientProcess} reads the output. It runs from
 * source with the libraries of an earlier release, so it may use no other class of this module.
 */
public final class UpgradeClient {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long SEND_INTERVAL_MILLIS = 20;

  private final String bootstrap;
  private final String topic;
  private final int rangeCount;

  private UpgradeClient(String bootstrap, String topic, int rangeCount) {
    this.bootstrap = bootstrap;
    this.topic = topic;
    this.rangeCount = rangeCount;
  }

  public static void main(String[] arguments) {
    var client = new UpgradeClient(arguments[1], arguments[2], Integer.parseInt(arguments[3]));
    if (arguments[0].equals("NATIVE")) {
      client.runNative();
    } else {
      client.runKafka(arguments[0].equals("JAVA_CONSUMER") ? "consumer" : "classic");
    }
  }

  private void runNative() {
    SeglogClient client = SeglogClient.connect(bootstrap);
    Producer producer = client.createProducer();
    startSends((index, value) -> {
      var _ =
          producer
              .send(ProducerRecord.of(topic, value.getBytes(UTF_8)).withRangeIndex(index))
              .whenComplete(
                  (_, error) -> System.out.println(error == null ? "acknowledged" : error));
    });
    GroupConsumer consumer = client.createGroupConsumer(topic, topic);
    while (true) {
      for (var record : consumer.poll(POLL_TIMEOUT)) {
        printRecord(
            record.range().index(),
            record.offset(),
            new String(requireNonNull(record.value()), UTF_8));
      }
    }
  }

  private void runKafka(String groupProtocol) {
    var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap), new StringSerializer(), new StringSerializer());
    startSends((index, value) -> {
      var _ =
          producer.send(
              new org.apache.kafka.clients.producer.ProducerRecord<>(topic, index, null, value),
              (_, error) -> System.out.println(error == null ? "acknowledged" : error));
    });
    var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", bootstrap,
                "group.id", topic,
                "group.protocol", groupProtocol,
                "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.subscribe(List.of(topic));
    while (true) {
      consumer
          .poll(POLL_TIMEOUT)
          .forEach(record -> printRecord(record.partition(), record.offset(), record.value()));
    }
  }

  /** Each value is the offset that its record should get. */
  private void startSends(BiConsumer<Integer, String> sender) {
    var nextValue = new AtomicLong();
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleAtFixedRate(
                () -> {
                  String value = Long.toString(nextValue.getAndIncrement());
                  for (int index = 0; index < rangeCount; index++) {
                    sender.accept(index, value);
                  }
                },
                0,
                SEND_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private static void printRecord(int rangeIndex, long offset, String value) {
    System.out.println("read " + rangeIndex + " " + offset + " " + value);
  }
}
