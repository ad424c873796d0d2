package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.runtime.config.Setting;
import io.seglog.server.warmup.EmbeddedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClientLimitsTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesClientAboveTheConnectionLimitUntilAnotherCloses() throws IOException {
    try (EmbeddedCluster cluster = startCluster(BrokerSettings.MAX_CONNECTIONS, 1);
        var refusedClient = SeglogClient.connect(createShortTimeoutConfig(cluster))) {
      try (SeglogClient firstClient = cluster.createClient()) {
        firstClient.getAdmin().describeCluster().join();

        assertThatThrownBy(refusedClient.getAdmin().describeCluster()::join)
            .hasCauseInstanceOf(SeglogException.class);
      }
      try (SeglogClient laterClient = cluster.createClient()) {
        assertThat(laterClient.getAdmin().describeCluster().join().getBrokersCount()).isEqualTo(3);
      }
    }
  }

  @Test
  void closesOldestSilentConnectionToAdmitNewOne() throws IOException {
    try (EmbeddedCluster cluster = startCluster(BrokerSettings.MAX_CONNECTIONS, 10);
        SeglogClient client = cluster.createClient()) {
      while (sockets.size() < 100) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), cluster.getAddress(0).port()));
      }

      assertThat(client.getAdmin().describeCluster().join().getBrokersCount()).isEqualTo(3);
      assertThat(cluster.sumMetric("refused_connections")).isGreaterThanOrEqualTo(26);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void delaysSubscriptionAboveTheLimitUntilAnotherEnds() throws IOException {
    try (EmbeddedCluster cluster = startCluster(BrokerSettings.MAX_SUBSCRIPTIONS, 1);
        SeglogClient client = cluster.createClient()) {
      client.getAdmin().createTopic("t", 1, Map.of()).join();
      client.createProducer().send(ProducerRecord.of("t", null, new byte[1])).join();
      Consumer firstConsumer = subscribeConsumer(client);
      assertThat(firstConsumer.poll(LONG_TIMEOUT)).hasSize(1);

      Consumer secondConsumer = subscribeConsumer(client);

      assertThat(secondConsumer.poll(Duration.ofMillis(500))).isEmpty();
      firstConsumer.close();
      assertThat(secondConsumer.poll(LONG_TIMEOUT)).hasSize(1);
    }
  }

  @Test
  void refusesNewTopicOnceStateOfOtherKindsHasFilledTheSharedBudget() throws Exception {
    try (EmbeddedCluster cluster = startCluster(BrokerSettings.STATE_BYTES, 200_000);
        SeglogClient client = cluster.createClient();
        var lateClient = SeglogClient.connect(createShortTimeoutConfig(cluster))) {
      client.getAdmin().createTopic("t", 600, Map.of()).join();
      Consumer consumer = client.createConsumer();
      for (int index = 0; index < 600; index++) {
        consumer.assign(new TopicRange("t", index), StartPosition.EARLIEST);
      }
      while (!client.getAdmin().describeCluster().join().getBrokersList().stream()
          .allMatch(broker -> broker.getLoad().getMemoryExhausted())) {
        Thread.sleep(100);
      }

      assertThatThrownBy(lateClient.getAdmin().createTopic("late", 1, Map.of())::join)
          .hasCauseInstanceOf(SeglogException.class);
      assertThat(client.getAdmin().listTopics("").join().topics()).hasSize(1);
      client.createProducer().send(ProducerRecord.of("t", null, new byte[1])).join();
      assertThat(consumer.poll(LONG_TIMEOUT)).hasSize(1);
    }
  }

  private static ClientConfig createShortTimeoutConfig(EmbeddedCluster cluster) {
    return ClientConfig.of(cluster.getAddress(0).toString()).withTimeout(Duration.ofSeconds(1));
  }

  private static Consumer subscribeConsumer(SeglogClient client) {
    Consumer consumer = client.createConsumer();
    consumer.assign(new TopicRange("t", 0), StartPosition.EARLIEST);
    return consumer;
  }

  private EmbeddedCluster startCluster(Setting<?> setting, int value) throws IOException {
    return new EmbeddedCluster(
        directory, EmbeddedCluster.DEFAULT_TIMEOUT, settings -> settings.withValue(setting, value));
  }
}
