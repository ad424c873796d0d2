package io.seglog.benchmarks.comparison;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Fills, compacts and verifies one partition through Kafka's clients. Half of the records have a
 * uniformly random key, and the other half follow a Zipf 1.0 distribution.
 */
record CompactionWorkload(
    String bootstrap,
    int recordCount,
    int keyCount,
    int valueBytes,
    String compression,
    long seed) {
  static final String TOPIC = "changes";

  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

  /** Appends the records, and then one that closes their last segment. */
  void fillTopic(Admin admin) throws ExecutionException, InterruptedException {
    admin
        .createTopics(
            List.of(
                new NewTopic(TOPIC, 1, (short) 3)
                    .configs(
                        Map.of(
                            "segment.bytes",
                            String.valueOf(256 << 20),
                            "min.cleanable.dirty.ratio",
                            "0")),
                new NewTopic(AppendProbe.TOPIC, AppendProbe.PARTITION_COUNT, (short) 3)))
        .all()
        .get();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "batch.size",
            64 << 10,
            "linger.ms",
            20,
            "compression.type",
            compression);
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.send(createRecord(0)).get();
      for (int offset = 1; offset < recordCount; offset++) {
        var _ = producer.send(createRecord(offset));
      }
      producer.flush();
      setConfig(admin, "segment.ms", "1000");
      Thread.sleep(Duration.ofSeconds(5));
      producer.send(new ProducerRecord<>(TOPIC, new byte[0], new byte[0])).get();
      setConfig(admin, "segment.ms", "3600000");
    }
  }

  static void setConfig(Admin admin, String key, String value)
      throws ExecutionException, InterruptedException {
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
                List.of(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  /** Requires exactly the last record of each key, and returns the number of keys. */
  int verifyTopic() {
    var lastOffsets = new int[keyCount];
    Arrays.fill(lastOffsets, -1);
    for (int offset = 0; offset < recordCount; offset++) {
      lastOffsets[drawKey(offset)] = offset;
    }
    int[] expectedOffsets =
        Arrays.stream(lastOffsets).filter(offset -> offset >= 0).sorted().toArray();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", bootstrap),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      int index = 0;
      while (index < expectedOffsets.length) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          if (index < expectedOffsets.length) {
            verifyRecord(record, expectedOffsets[index++]);
          }
        }
      }
    }
    return expectedOffsets.length;
  }

  private void verifyRecord(ConsumerRecord<byte[], byte[]> record, int expectedOffset) {
    ProducerRecord<byte[], byte[]> expected = createRecord(expectedOffset);
    if (record.offset() != expectedOffset
        || !Arrays.equals(record.key(), expected.key())
        || !Arrays.equals(record.value(), expected.value())) {
      throw new IllegalStateException(
          "the record at offset=%d is not the one of expectedOffset=%d"
              .formatted(record.offset(), expectedOffset));
    }
  }

  private ProducerRecord<byte[], byte[]> createRecord(int offset) {
    var value = new byte[valueBytes];
    new SplittableRandom(seed + offset).nextBytes(value);
    return new ProducerRecord<>(
        TOPIC, 0, ByteBuffer.allocate(Long.BYTES).putLong(drawKey(offset)).array(), value);
  }

  private int drawKey(int offset) {
    var random = new SplittableRandom(seed - offset);
    return random.nextBoolean()
        ? random.nextInt(keyCount)
        : (int) Math.pow(keyCount, random.nextDouble()) - 1;
  }
}
