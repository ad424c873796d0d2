package io.seglog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.MembershipHints;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.server.warmup.EmbeddedCluster;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts brokers on the data directories of each storage format. A fixture holds three brokers that
 * were stopped without a handover, with sealed segments and an active one. Never rewrite a fixture;
 * add one with {@code dev/write-fixture VERSION}.
 */
@Timeout(120)
class DiskCompatibilityTest {
  private static final String VERSION_PROPERTY = "seglog.fixture.version";
  private static final String TOPIC = "fixture";
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);
  private static final String GROUP = "fixture-group";
  private static final String RUNNING_GROUP = "running-group";
  private static final TopicRange RECREATED_RANGE = new TopicRange("recreated", 0);
  private static final List<String> VALUES =
      IntStream.range(0, 25).mapToObj(index -> "record-" + index).toList();
  private static final TopicRange COMPACTED_RANGE = new TopicRange("compacted", 0);
  private static final int COMPACTED_RECORD_COUNT = 60;
  private static final int KEY_COUNT = 4;
  private static final long COMPACTED_GROUP_OFFSET = 11;
  private static final Map<String, String> TOPIC_DEFAULTS = Map.of("retention.ms", "123456789");
  private static final long QUOTA_BYTES = 1L << 30;

  @ParameterizedTest
  @CsvSource({
    "1,",
    "2, 7",
    "1-to-2, 9",
    "2-release-0.1, 7",
    "3, 7",
    "3-release-0.2, 7",
    "3-release-0.3, 7",
    "4-release-0.4, 7"
  })
  void readsAndExtendsDataOfFormat(String version, Long committedOffset, @TempDir Path directory)
      throws IOException {
    extractFixture(version, directory);
    try (var cluster = new EmbeddedCluster(directory);
        SeglogClient client = cluster.createClient()) {
      Consumer consumer = client.createConsumer();
      consumer.assign(RANGE, StartPosition.EARLIEST);
      List<String> values = new ArrayList<>();
      while (values.size() < VALUES.size()) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(record -> values.add(new String(record.value(), UTF_8)));
      }

      assertThat(values).isEqualTo(VALUES);
      assertThat(client.getGroupAdmin().fetchOffsets(GROUP, TOPIC).join().get(RANGE))
          .isEqualTo(committedOffset);
      assertThat(client.createProducer().send(ProducerRecord.of(TOPIC, null)).join().offset())
          .isEqualTo(VALUES.size());
      assertThat(cluster.sumMetric("storage_damaged_segments")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3-release-0.2", "3-release-0.3", "4-release-0.4"})
  void readsCompactedTopicAndClusterSettingsOfFormat(String version, @TempDir Path directory)
      throws IOException {
    extractFixture(version, directory);
    try (var cluster = new EmbeddedCluster(directory);
        SeglogClient client = cluster.createClient()) {
      List<ConsumerRecord> records = readCompactedRange(client);

      assertThat(records)
          .hasSizeLessThan(COMPACTED_RECORD_COUNT / 2)
          .allSatisfy(record -> {
            ProducerRecord expected = createKeyedRecord((int) record.offset());
            assertThat(record.key()).isEqualTo(expected.key());
            assertThat(record.value()).isEqualTo(expected.value());
          })
          .extracting(ConsumerRecord::offset)
          .startsWith(0L)
          .endsWith(56L, 57L, 58L, 59L);
      assertThat(client.getGroupAdmin().fetchOffsets(GROUP, COMPACTED_RANGE.topic()).join())
          .isEqualTo(Map.of(COMPACTED_RANGE, COMPACTED_GROUP_OFFSET));
      assertThat(client.createProducer().send(createKeyedRecord(1)).join().offset())
          .isEqualTo(COMPACTED_RECORD_COUNT);
      assertThat(client.getAdmin().getTopicDefaults().join()).isEqualTo(TOPIC_DEFAULTS);
      assertThat(client.getAdmin().getUsage("", 1).join().getQuotasList())
          .extracting(quota -> quota.getPrefix() + "=" + quota.getLimitBytes())
          .containsExactly(TOPIC + "=" + QUOTA_BYTES);
      assertThat(cluster.sumMetric("storage_damaged_segments")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3-release-0.3", "4-release-0.4"})
  void resumesGroupThatWasRunningInFormat(String version, @TempDir Path directory)
      throws IOException {
    extractFixture(version, directory);
    try (var cluster = new EmbeddedCluster(directory);
        SeglogClient client = cluster.createClient();
        GroupConsumer member =
            client.createGroupConsumer(RUNNING_GROUP, TOPIC, RECREATED_RANGE.topic())) {
      Producer producer = client.createProducer();
      producer.send(ProducerRecord.of(TOPIC, null)).join();
      producer.send(ProducerRecord.of(RECREATED_RANGE.topic(), null)).join();

      assertThat(pollRecords(member, 2))
          .extracting(record -> Map.entry(record.range(), record.offset()))
          .containsExactlyInAnyOrder(
              Map.entry(RANGE, (long) VALUES.size()), Map.entry(RECREATED_RANGE, 0L));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = VERSION_PROPERTY, matches = ".+")
  void writesFixtureOfCurrentFormat(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path fixturePath = getFixturePath(System.getProperty(VERSION_PROPERTY));
    assertThat(fixturePath).doesNotExist();
    KafkaConsumer<?, ?> member;
    try (var cluster =
            new EmbeddedCluster(
                directory,
                EmbeddedCluster.DEFAULT_TIMEOUT,
                DiskCompatibilityTest::reduceFileSizes);
        SeglogClient client = cluster.createClient()) {
      client
          .getAdmin()
          .createTopic(TOPIC, 1, Map.of("segment.bytes", "800", "retention.ms", "-1"))
          .join();
      Producer producer = client.createProducer();
      VALUES.forEach(
          value -> producer.send(ProducerRecord.of(TOPIC, value.getBytes(UTF_8))).join());
      client.getGroupAdmin().resetOffsets(GROUP, Map.of(RANGE, 7L)).join();
      writeCompactedRange(client);
      client.getAdmin().alterTopicDefaults(TOPIC_DEFAULTS, Set.of()).join();
      client.getAdmin().setStorageQuota(TOPIC, QUOTA_BYTES).join();
      while (cluster.sumMetric("storage_cleaner_passes") < 3
          || cluster.sumMetric("replication_checkpoint_bytes") == 0
          || readCompactedRange(client).size() >= COMPACTED_RECORD_COUNT / 2) {
        Thread.sleep(100);
      }
      member = runGroupThroughRecreation(client);
    }
    member.close(CloseOptions.timeout(Duration.ZERO));
    try (Stream<Path> dataDirectories = Files.list(directory)) {
      for (Path dataDirectory : dataDirectories.toList()) {
        removeAddressesFromHints(dataDirectory);
      }
    }
    try (FileSystem archive = FileSystems.newFileSystem(fixturePath, Map.of("create", true))) {
      copyDataFiles(directory, archive.getPath("/"));
    }
  }

  /** The returned member is still in its group, so the brokers keep the group's running state. */
  private static KafkaConsumer<?, ?> runGroupThroughRecreation(SeglogClient client)
      throws InterruptedException {
    String topic = RECREATED_RANGE.topic();
    client.getAdmin().createTopic(topic, 1, Map.of()).join();
    client.createProducer().send(ProducerRecord.of(topic, null)).join();
    BrokerInfo broker = client.getAdmin().describeCluster().join().getBrokers(0).getInfo();
    var member =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                broker.getHost() + ":" + broker.getKafkaPort(),
                "group.id",
                RUNNING_GROUP,
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "earliest"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    member.subscribe(List.of(TOPIC, topic));
    for (int count = 0; count <= VALUES.size(); ) {
      count += member.poll(Duration.ofSeconds(1)).count();
    }
    member.commitSync();
    client.getAdmin().deleteTopic(topic).join();
    client.getAdmin().createTopic(topic, 1, Map.of()).join();
    // The coordinator notices the recreation in the background.
    Thread.sleep(Duration.ofSeconds(10));
    return member;
  }

  private static List<ConsumerRecord> pollRecords(GroupConsumer member, int minCount) {
    List<ConsumerRecord> records = new ArrayList<>();
    while (records.size() < minCount) {
      records.addAll(member.poll(Duration.ofSeconds(1)));
    }
    return records;
  }

  private static void writeCompactedRange(SeglogClient client) {
    var config =
        Map.of(
            "segment.bytes", "800", "cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0");
    client.getAdmin().createTopic(COMPACTED_RANGE.topic(), 1, config).join();
    Producer producer = client.createProducer();
    IntStream.range(0, COMPACTED_RECORD_COUNT)
        .forEach(offset -> producer.send(createKeyedRecord(offset)).join());
    try (GroupConsumer member = client.createGroupConsumer(GROUP, COMPACTED_RANGE.topic())) {
      while (member.getAssignment().isEmpty()) {
        member.poll(Duration.ofMillis(100));
      }
    }
    client
        .getGroupAdmin()
        .resetOffsets(GROUP, Map.of(COMPACTED_RANGE, COMPACTED_GROUP_OFFSET))
        .join();
  }

  /** Offset 0 has a key of its own, so it survives, and a gap follows it. */
  private static ProducerRecord createKeyedRecord(int offset) {
    String key = offset == 0 ? "first" : "key-" + offset % KEY_COUNT;
    return ProducerRecord.of(
        COMPACTED_RANGE.topic(), key.getBytes(UTF_8), ("value-" + offset).getBytes(UTF_8));
  }

  private static List<ConsumerRecord> readCompactedRange(SeglogClient client) {
    List<ConsumerRecord> records = new ArrayList<>();
    try (Consumer consumer = client.createConsumer()) {
      consumer.assign(COMPACTED_RANGE, StartPosition.EARLIEST);
      while (records.isEmpty() || records.getLast().offset() < COMPACTED_RECORD_COUNT - 1) {
        records.addAll(consumer.poll(Duration.ofSeconds(1)));
      }
    }
    return records;
  }

  private static void extractFixture(String version, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getFixturePath(version))) {
      copyDataFiles(archive.getPath("/"), directory);
    }
  }

  /**
   * Makes the fixture contain pack files, index files, catalog pages, Raft snapshots, producer
   * checkpoints and compacted segments.
   */
  private static Settings reduceFileSizes(Settings settings) {
    return settings
        .withValue(ReplicationSettings.PRODUCER_CHECKPOINT_BYTES, "1")
        .withValue(CompactionSettings.PRODUCER_DELAY, "0s")
        .withValue(StorageSettings.FILE_BYTES, "16KiB")
        .withValue(StorageSettings.CACHE_BYTES, "64KiB")
        .withValue(HostingSettings.MIN_COMPACTION_BYTES, "1KiB");
  }

  private static Path getFixturePath(String version) {
    return Path.of(
        System.getProperty("seglog.home"),
        "server/src/test/fixtures",
        "data-format-" + version + ".zip");
  }

  /** Members and shards name the ports of the brokers that wrote the hints. */
  private static void removeAddressesFromHints(Path dataDirectory) throws IOException {
    try (var disk = new FileSystemDisk(dataDirectory)) {
      var file = new AtomicFile(disk, "membership.hints", 1);
      var hints = MembershipHints.parseFrom(file.readPayload().orElseThrow()).toBuilder();
      hints.getStateBuilder().clearMembers().clearShards();
      file.writePayload(hints.build().toByteArray());
    }
  }

  private static void copyDataFiles(Path sourceRoot, Path targetRoot) throws IOException {
    try (Stream<Path> paths = Files.walk(sourceRoot)) {
      for (Path source : paths.filter(Files::isRegularFile).toList()) {
        Path target = targetRoot.resolve(sourceRoot.relativize(source).toString());
        Files.createDirectories(target.getParent());
        Files.copy(source, target);
      }
    }
  }
}
