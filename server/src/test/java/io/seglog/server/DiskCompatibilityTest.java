package io.seglog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.server.warmup.EmbeddedCluster;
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
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts brokers on the data directories of each release. A fixture holds three brokers that were
 * stopped without a handover, with sealed segments and an active one. Never rewrite the fixture of
 * a published release; add one with {@code -Dseglog.fixture.version=VERSION}.
 */
@Timeout(120)
class DiskCompatibilityTest {
  private static final String VERSION_PROPERTY = "seglog.fixture.version";
  private static final String TOPIC = "fixture";
  private static final List<String> VALUES =
      IntStream.range(0, 25).mapToObj(index -> "record-" + index).toList();

  @ParameterizedTest
  @ValueSource(strings = "0.1.0")
  void readsAndExtendsDataOfRelease(String version, @TempDir Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getFixturePath(version))) {
      copyDataFiles(archive.getPath("/"), directory);
    }
    try (var cluster = new EmbeddedCluster(directory);
        SeglogClient client = cluster.createClient()) {
      Consumer consumer = client.createConsumer();
      consumer.assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
      List<String> values = new ArrayList<>();
      while (values.size() < VALUES.size()) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(record -> values.add(new String(record.value(), UTF_8)));
      }

      assertThat(values).isEqualTo(VALUES);
      assertThat(client.createProducer().send(ProducerRecord.of(TOPIC, null)).join().offset())
          .isEqualTo(VALUES.size());
    }
  }

  @Test
  @EnabledIfSystemProperty(named = VERSION_PROPERTY, matches = ".+")
  void writesFixtureOfThisRelease(@TempDir Path directory) throws IOException {
    Path fixturePath = getFixturePath(System.getProperty(VERSION_PROPERTY));
    assertThat(fixturePath).doesNotExist();
    try (var cluster = new EmbeddedCluster(directory);
        SeglogClient client = cluster.createClient()) {
      client
          .getAdmin()
          .createTopic(TOPIC, 1, Map.of("segment.bytes", "800", "retention.ms", "-1"))
          .join();
      Producer producer = client.createProducer();
      VALUES.forEach(
          value -> producer.send(ProducerRecord.of(TOPIC, value.getBytes(UTF_8))).join());
    }
    Files.createDirectories(fixturePath.getParent());
    try (FileSystem archive = FileSystems.newFileSystem(fixturePath, Map.of("create", true))) {
      copyDataFiles(directory, archive.getPath("/"));
    }
  }

  private static Path getFixturePath(String version) {
    return Path.of(
        System.getProperty("seglog.home"), "server/src/test/fixtures", "data-" + version + ".zip");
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
