package io.seglog.server.listener;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.server.warmup.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a client, and a topic of one range on brokers in this process. */
@Timeout(120)
abstract class ClientFixture {
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(60);

  static EmbeddedCluster cluster;

  final SeglogClient client = cluster.createClient();
  String topic;
  TopicRange range;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTopic(TestInfo test) {
    topic =
        (test.getTestMethod().orElseThrow().getName() + test.getDisplayName())
            .replaceAll("\\W", "");
    range = new TopicRange(topic, 0);
    client.getAdmin().createTopic(topic, 1, Map.of()).join();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  void appendRecords(int recordCount) {
    try (Producer producer = client.createProducer()) {
      for (int index = 0; index < recordCount; index++) {
        producer.send(ProducerRecord.of(topic, new byte[10])).join();
      }
    }
  }
}
