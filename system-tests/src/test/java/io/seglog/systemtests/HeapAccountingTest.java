package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.warmup.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.record.internal.CompressionRatioEstimator;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the live heap of three brokers with their memory trees while topics churn. A structure
 * that outlives deleted topics, and that no tree counts, makes the difference grow.
 */
class HeapAccountingTest {
  private static final int BROKER_COUNT = 3;
  private static final int BATCH_SIZE = 500;
  private static final int WARM_UP_BATCH_COUNT = 4;
  private static final int MEASURED_BATCH_COUNT = 12;
  private static final int SAMPLE_COUNT = 3;

  /** Less than one entry of a hash map with its key, for each topic on each broker. */
  private static final int MAX_ERROR_BYTES_PER_TOPIC = 48;

  private int nextBatchIndex;

  @Test
  @Timeout(900)
  void countsAllHeapThatTopicChurnLeaves(@TempDir Path directory) throws Exception {
    try (var cluster =
        new EmbeddedCluster(
            directory,
            EmbeddedCluster.DEFAULT_TIMEOUT,
            settings -> settings.withValue(GroupSettings.INITIAL_REBALANCE_DELAY, "0s"))) {
      // Idle groups stay loaded for a minute, so those of the warm-up read only one topic.
      churnTopics(cluster, WARM_UP_BATCH_COUNT, 1);
      fillClientCache();
      clearCaches(cluster);
      // This is itself on the heap during all measurements.
      HeapHistogram initialHistogram = HeapHistogram.measureHeap();
      long initialBytes = measureUncountedBytes(cluster);
      cluster
          .listMemoryTrees()
          .forEach(tree -> tree.setLimit(MemoryKind.CACHES, () -> Long.MAX_VALUE));

      churnTopics(cluster, MEASURED_BATCH_COUNT, BATCH_SIZE);

      long maxErrorBytes =
          (long) MAX_ERROR_BYTES_PER_TOPIC * MEASURED_BATCH_COUNT * BATCH_SIZE * BROKER_COUNT;
      assertThat(measureUncountedBytes(cluster) - initialBytes).isLessThan(maxErrorBytes);
      // The estimates of groups and caches are upper bounds, whose margins could hide an omission.
      waitUntilZero(cluster, "group_memory_bytes");
      assertThat(measureUncountedBytes(cluster) - initialBytes).isLessThan(maxErrorBytes);
      clearCaches(cluster);
      assertThat(measureUncountedBytes(cluster) - initialBytes)
          .as(() -> HeapHistogram.measureHeap().describeChanges(initialHistogram))
          .isBetween(-maxErrorBytes, maxErrorBytes);
    }
  }

  /** Kafka's producer keeps 100 bytes per topic in a static map, which is not a broker's heap. */
  private void fillClientCache() {
    for (int index = nextBatchIndex; index < nextBatchIndex + MEASURED_BATCH_COUNT; index++) {
      listTopics("batch" + index)
          .forEach(topic -> CompressionRatioEstimator.resetEstimation(topic));
    }
  }

  private static List<String> listTopics(String group) {
    return IntStream.range(0, BATCH_SIZE).mapToObj(i -> group + "." + i).toList();
  }

  private static void clearCaches(EmbeddedCluster cluster) throws InterruptedException {
    cluster.listMemoryTrees().forEach(tree -> tree.setLimit(MemoryKind.CACHES, () -> 0));
    waitUntilZero(cluster, "cache_memory_bytes");
  }

  private static long measureUncountedBytes(EmbeddedCluster cluster) throws InterruptedException {
    for (String gauge :
        List.of(
            "storage_segments",
            "replication_loaded_ranges",
            "replication_followed_segments",
            "client_connections")) {
      waitUntilZero(cluster, gauge);
    }
    // One sample can include messages in flight. A retained structure is in all.
    long minBytes = Long.MAX_VALUE;
    for (int count = 0; count < SAMPLE_COUNT; count++) {
      Thread.sleep(400);
      long liveBytes = HeapHistogram.measureHeap().getTotalBytes();
      minBytes = Math.min(minBytes, liveBytes - cluster.sumMetric("accounted_heap_bytes"));
    }
    return minBytes;
  }

  private static void waitUntilZero(EmbeddedCluster cluster, String gauge)
      throws InterruptedException {
    while (cluster.sumMetric(gauge) > 0) {
      Thread.sleep(100);
    }
  }

  private void churnTopics(EmbeddedCluster cluster, int batchCount, int readTopicCount)
      throws Exception {
    for (int count = 0; count < batchCount; count++) {
      String group = "batch" + nextBatchIndex++;
      List<String> topics = listTopics(group);
      List<String> readTopics = topics.subList(0, readTopicCount);
      try (SeglogClient client = cluster.createClient()) {
        if (count % 2 == 0) {
          churnWithNativeClient(client, group, topics, readTopics);
        } else {
          var broker = client.getAdmin().describeCluster().join().getBrokers(0).getInfo();
          churnWithKafkaClients(
              broker.getHost() + ":" + broker.getKafkaPort(), group, topics, readTopics);
        }
      }
    }
  }

  private static void churnWithNativeClient(
      SeglogClient client, String group, List<String> topics, List<String> readTopics) {
    Admin admin = client.getAdmin();
    Producer producer = client.createProducer();
    callForEach(topics, topic -> admin.createTopic(topic, 1, Map.of()));
    callForEach(
        topics, topic -> admin.alterTopic(topic, 0, Map.of("retention.ms", "86400000"), Set.of()));
    callForEach(topics, topic -> producer.send(ProducerRecord.of(topic, new byte[1])));
    try (var consumer = client.createGroupConsumer(group, readTopics.toArray(String[]::new))) {
      readRecords(readTopics.size(), () -> consumer.poll(Duration.ofMillis(100)).size());
      consumer.commit();
    }
    callForEach(topics, admin::deleteTopic);
  }

  private static void churnWithKafkaClients(
      String address, String group, List<String> topics, List<String> readTopics) throws Exception {
    Map<String, Object> config =
        Map.of("bootstrap.servers", address, "group.id", group, "auto.offset.reset", "earliest");
    try (var admin = AdminClient.create(config)) {
      admin
          .createTopics(topics.stream().map(name -> new NewTopic(name, 1, (short) 3)).toList())
          .all()
          .get();
      try (var producer =
              new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
          var consumer =
              new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        // Each send waits for the metadata of its topic.
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
          topics.forEach(topic ->
              executor.execute(() -> {
                var _ =
                    producer.send(
                        new org.apache.kafka.clients.producer.ProducerRecord<>(topic, "value"));
              }));
        }
        consumer.subscribe(readTopics);
        readRecords(readTopics.size(), () -> consumer.poll(Duration.ofMillis(100)).count());
        consumer.commitSync();
      }
      admin.deleteTopics(topics).all().get();
    }
  }

  private static void readRecords(int expectedCount, IntSupplier poll) {
    int recordCount = 0;
    while (recordCount < expectedCount) {
      recordCount += poll.getAsInt();
    }
  }

  private static void callForEach(
      List<String> topics, Function<String, CompletableFuture<?>> call) {
    topics.stream().map(call).toList().forEach(CompletableFuture::join);
  }
}
