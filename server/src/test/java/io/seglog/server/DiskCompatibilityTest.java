package io.seglog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.runtime.config.Settings;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts brokers on the data directories of each storage format. A fixture holds three brokers that
 * were stopped without a handover, with sealed segments and an active one. Never rewrite a fixture;
 * add one with {@code -Dseglog.fixture.version=VERSION}.
 */
@Timeout(120)
class DiskCompatibilityTest {
  private static final String VERSION_PROPERTY = "seglog.fixture.version";
  private static final String TOPIC = "fixture";
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);
  private static final String GROUP = "fixture-group";
  private static final List<String> VALUES =
      IntStream.range(0, 25).mapToObj(index -> "record-" + index).toList();

  @ParameterizedTest
  @CsvSource({"1,", "2, 7", "1-to-2, 9", "2-release-0.1, 7", "3, 7"})
  void readsAndExtendsDataOfFormat(String version, Long committedOffset, @TempDir Path directory)
      throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getFixturePath(version))) {
      copyDataFiles(archive.getPath("/"), directory);
    }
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

  @Test
  @EnabledIfSystemProperty(named = VERSION_PROPERTY, matches = ".+")
  void writesFixtureOfCurrentFormat(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path fixturePath = getFixturePath(System.getProperty(VERSION_PROPERTY));
    assertThat(fixturePath).doesNotExist();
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
      while (cluster.sumMetric("storage_cleaner_passes") < 3) {
        Thread.sleep(100);
      }
    }
    Files.createDirectories(fixturePath.getParent());
    try (FileSystem archive = FileSystems.newFileSystem(fixturePath, Map.of("create", true))) {
      copyDataFiles(directory, archive.getPath("/"));
    }
  }

  /** Makes the fixture contain pack files, index files, catalog pages and Raft snapshots. */
  private static Settings reduceFileSizes(Settings settings) {
    return settings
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

  /** Omits the gossip hints, which name the ports of the brokers that wrote them. */
  private static void copyDataFiles(Path sourceRoot, Path targetRoot) throws IOException {
    try (Stream<Path> paths = Files.walk(sourceRoot)) {
      for (Path source : paths.filter(Files::isRegularFile).toList()) {
        if (!source.endsWith("membership.hints")) {
          Path target = targetRoot.resolve(sourceRoot.relativize(source).toString());
          Files.createDirectories(target.getParent());
          Files.copy(source, target);
        }
      }
    }
  }
}
